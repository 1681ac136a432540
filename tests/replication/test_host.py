import pytest

from qpunet.support.errors import UnavailableError
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_plan, create_sweep, get_key


@run_async
async def test_host_without_a_leader_offers_no_blobs(tmp_path):
    circuit = b"X 0"
    sweep = create_sweep("offered", circuit=circuit)
    async with LedgerCluster(tmp_path, 4) as cluster:
        cluster.kill(0, 1)
        await cluster.wait_for_status(2, lambda status: status.leader_name is None)
        # A sweep's files wait for the leader's check of the free space.
        plan = create_plan(get_key(sweep), decoder=circuit)
        for entry, expected_holders in [(sweep, []), (plan, ["host-2"])]:
            with pytest.raises(UnavailableError):
                await cluster.append(2, entry, [circuit], timeout=1)
            paths = tmp_path.rglob(f"{compute_digest(circuit)}.zst")
            assert [path.parts[-4] for path in paths] == expected_holders
        cluster.start(0, 1)
        await cluster.append(2, sweep, [circuit])
        assert await cluster.get_blob(3, compute_digest(circuit)) == circuit
