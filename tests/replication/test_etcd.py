"""Conditions that etcd itself imposes on the cluster."""

import subprocess
import sys
from pathlib import Path

import pytest

from faults.network import ISOLATION_COMMAND, is_network_available
from qpunet.control.replication.etcd.binary import find_etcd, read_etcd_version
from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.protocol.etcd_layout import get_client_url
from qpunet.operations.join_files import read_join_file, resolve_host
from qpunet.operations.member_hosts import create_first_host, create_joining_host
from qpunet.support.errors import InvalidInputError
from tests.support.ledger_cluster import TIMEOUT_S, LedgerCluster, run_async
from tests.support.ledger_entries import create_batch

SECONDARY_ADDRESSES = ("192.0.2.2", "192.0.2.3", "192.0.2.4")


def write_program(path, version):
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    return path


def test_etcd_comes_from_the_option_before_the_path(tmp_path, monkeypatch):
    on_path, chosen = (write_program(tmp_path / name, "3.5.21") for name in ("etcd", "chosen"))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("QPUNET_ETCD", raising=False)
    assert (find_etcd(), find_etcd(chosen)) == (on_path, chosen)
    with pytest.raises(InvalidInputError, match="missing"):
        find_etcd(tmp_path / "missing")


@pytest.mark.parametrize("version", ["3.3.25", "3.8.0-alpha.0", "unknown"])
def test_unsupported_etcd_is_refused_as_an_option_and_skipped_on_the_path(
    tmp_path, monkeypatch, version
):
    cached = tmp_path / "qpunet" / "bin" / "etcd"
    cached.parent.mkdir(parents=True)
    cached.symlink_to(find_etcd())
    unsupported = write_program(tmp_path / "etcd", version)
    with pytest.raises(InvalidInputError, match=r"expected 3\.4\.16 to 3\.7"):
        find_etcd(unsupported)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.delenv("QPUNET_ETCD", raising=False)
    assert find_etcd() == cached
    assert read_etcd_version(cached) >= (3, 4, 16)


@run_async
async def test_etcd_with_a_quota_alarm_is_replaced(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        epoch = (await cluster.read(0)).position.epoch
        host = cluster.identities[0]
        context = host.credentials.create_context(is_server=False)
        client = EtcdClient(lambda: [get_client_url(host.member)], context, TIMEOUT_S)
        await client.call("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"})
        await client.close()
        await cluster.append(1, create_batch(key, 0))
        view = await cluster.read(2)
        assert (view.position.epoch > epoch, await cluster.count_batches(2)) == (True, 1)


@run_async
async def run_on_secondary_addresses(directory):
    """A connection between these addresses has the primary one as its source."""
    for address in ("192.0.2.1", *SECONDARY_ADDRESSES):
        subprocess.run(["ip", "address", "add", f"{address}/24", "dev", "lo"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = LedgerCluster(directory, 1)
    first, *peers = (resolve_host(a, 7000, f"host-{i}") for i, a in enumerate(SECONDARY_ADDRESSES))
    cluster.identities = [create_first_host(directory / "0", first, peers, directory / "keys")]
    for path in sorted(directory.glob("keys/join-*.json")):
        cluster.identities.append(create_joining_host(directory / path.stem, read_join_file(path)))
    async with cluster:
        cluster.kill(0, 1, 2)  # A cold start founds an etcd of all three.
        cluster.start(0, 1, 2)
        await cluster.wait_until_ready()
        await cluster.start_configuration()


@pytest.mark.skipif(not is_network_available(), reason="needs root, iproute2 and nftables")
def test_hosts_work_on_addresses_that_are_not_their_connections_source(tmp_path):
    find_etcd()  # The namespace has no route to a package registry.
    command = [
        *ISOLATION_COMMAND,
        sys.executable,
        "-m",
        "tests.replication.test_etcd",
        tmp_path,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":
    run_on_secondary_addresses(Path(sys.argv[1]))
