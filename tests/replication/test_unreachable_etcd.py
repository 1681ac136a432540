"""A minority of hosts whose etcd runs but cannot be reached does not stop the cluster."""

import signal

import psutil

from qpunet.control.replication.etcd.binary import ETCD_VARIABLE, find_etcd
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch


@run_async
async def test_seven_hosts_commit_while_three_of_five_etcd_members_are_unreachable(
    tmp_path, monkeypatch
):
    """To the other hosts, a member that never answers equals one behind a firewall."""
    flag_file, program = tmp_path / "unreachable", tmp_path / "etcd"
    program.write_text(
        f"""#!/bin/sh
case "$1" in --name=host-[234]) [ -e '{flag_file}' ] && exec sleep 3600;; esac
exec '{find_etcd()}' "$@"
"""
    )
    program.chmod(0o700)
    monkeypatch.setenv(ETCD_VARIABLE, str(program))
    async with LedgerCluster(tmp_path / "cluster", 7) as cluster:
        key = await cluster.start_configuration()
        pids = await cluster.wait_for_etcd_pids(5)
        flag_file.touch()
        for pid in pids.values():  # The next epoch needs a new etcd.
            psutil.Process(pid).send_signal(signal.SIGKILL)
        await cluster.append(0, create_batch(key, 0), timeout=300)
        assert await cluster.count_batches(6) == 1
