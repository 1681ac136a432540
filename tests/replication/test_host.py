import pytest

from qpunet.support.errors import UnavailableError
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_sweep


@run_async
async def test_host_without_a_leader_offers_no_blobs(tmp_path):
    circuit = b"X 0"
    sweep = create_sweep("offered", circuit=circuit)
    async with LedgerCluster(tmp_path, 4) as cluster:
        cluster.kill(0, 1)
        await cluster.wait_for_status(2, lambda status: status.leader_name is None)
        with pytest.raises(UnavailableError):
            await cluster.append(2, sweep, [circuit], timeout=1)
        holders = [path.parts[-4] for path in tmp_path.rglob(f"{compute_digest(circuit)}.zst")]
        assert holders == ["host-2"]
        cluster.start(0, 1)
        await cluster.append(2, sweep, [circuit])
        assert await cluster.get_blob(3, compute_digest(circuit)) == circuit
