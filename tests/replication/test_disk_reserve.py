"""A host's periodic disk tasks outlast a lack of threads."""

import asyncio

from qpunet.control.ledger.blobs import BlobStore
from qpunet.control.replication.disk_reserve import RESERVE_BYTES, RESERVE_NAME, DiskReserve
from qpunet.control.replication.storage import DiskMonitor
from tests.support.ledger_cluster import run_async, wait_until


@run_async
async def test_failure_to_start_a_thread_ends_no_task_and_is_no_disk_fault(tmp_path, monkeypatch):
    blobs, disk = BlobStore(tmp_path / "blobs"), DiskMonitor(tmp_path, 0)
    digest, failed_tasks = await blobs.put(b"circuit"), set()

    async def fail_to_start(*_):
        failed_tasks.add(asyncio.current_task())
        raise RuntimeError("can't start new thread")

    loops = DiskReserve(tmp_path, disk).maintain_space, disk.probe_periodically, blobs.scrub
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "to_thread", fail_to_start)
        tasks = {asyncio.create_task(loop()) for loop in loops}
        await wait_until(lambda: failed_tasks == tasks)
    assert not any(task.done() for task in tasks)
    assert disk.is_writable
    assert digest in blobs
    path = tmp_path / RESERVE_NAME
    await wait_until(lambda: path.exists() and path.stat().st_size == RESERVE_BYTES)
