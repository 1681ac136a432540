"""A removed host returns while another machine has its name."""

import pytest
from msgspec.structs import replace

from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.control.replication.protocol import messages
from qpunet.operations.administration import change_member
from qpunet.operations.hosts import write_identity
from qpunet.operations.join_files import issue_join_file
from qpunet.support.errors import UnavailableError
from qpunet.support.network.identity import AUTHORITY_FILE_NAME, AuthorityFile, read_document
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch

FORMER, REPLACEMENT = 4, 5


@pytest.mark.parametrize("port_offset", [3, 0], ids=["another address", "same address"])
@run_async
async def test_former_member_completes_no_quorum(tmp_path, port_offset):
    async def wait_for_certificates(count):
        async def are_registered():
            return (await cluster.read(0)).certificate_count == count

        await wait_until(are_registered)

    async def get_promised_epoch(index):
        return (await wait_until(lambda: cluster.call(index, messages.REPORT))).promised_epoch

    async with LedgerCluster(tmp_path, 5) as cluster:
        key = await cluster.start_configuration()
        await wait_for_certificates(5)
        cluster.kill(1, FORMER)
        former = cluster.identities[FORMER]
        former_mark = get_mark_path(former).read_bytes()
        await change_member(tmp_path, "remove", former.name)
        stored = read_document(tmp_path / AUTHORITY_FILE_NAME, AuthorityFile)
        member = replace(former.member, port=former.port + port_offset)
        join_file = issue_join_file(stored.authority, member, stored.seeds)
        cluster.identities.append(write_identity(tmp_path / "replacement", join_file))
        cluster.start(REPLACEMENT)
        await cluster.wait_until_ready()
        await wait_for_certificates(6)
        cluster.kill(0)
        await cluster.append(2, create_batch(key, 0))
        cluster.kill(2, 3, REPLACEMENT)

        get_mark_path(former).write_bytes(former_mark)  # Its own machine has kept running.
        cluster.start(0, 1)
        epochs = [await get_promised_epoch(index) for index in (0, 1)]
        cluster.start(FORMER)
        await get_promised_epoch(FORMER)
        with pytest.raises(UnavailableError, match="the ledger is unavailable"):
            await cluster.append(1, create_batch(key, 1), timeout=8)
        assert [await get_promised_epoch(index) for index in (0, 1)] == epochs
        cluster.kill(FORMER)
        cluster.start(2, 3, REPLACEMENT)
        assert [await cluster.count_batches(index) for index in cluster.processes] == [1] * 5
