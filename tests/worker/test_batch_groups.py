"""Members of one lease start together, but none depends on another."""

import asyncio

from qpunet.compute.worker.batch_groups import BatchBarrier, BatchSequence
from qpunet.support.leases.orders import RunLease
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    remove_costs,
    start_pool,
)

SHOT_COUNT = 4096


def test_a_stalled_or_cancelled_member_holds_up_no_other(tmp_path):
    programs = [
        build_program(tmp_path / str(fidelity), link={"fidelity": fidelity})
        for fidelity in (0.95, 0.97, 0.99)
    ]
    starts = []

    async def run_members():
        async with start_pool(tmp_path / "sockets") as pool:
            start_batches = pool.start_batches

            def record_start(batch_index, members, **options):
                starts.append((batch_index, sorted(programs.index(p) for p, _ in members)))
                return start_batches(batch_index, members, **options)

            async def run_fast_member():
                return [await fast.run_batch(programs[0], index) for index in range(3)]

            async def run_stalled_member():
                results = [await stalled.run_batch(programs[1], 0)]
                await fast_task
                return results + [await stalled.run_batch(programs[1], index) for index in (1, 2)]

            pool.start_batches = record_start
            barrier = BatchBarrier(pool, RunLease(0, "", 0, (), "sample", (0, 1, 2), SHOT_COUNT), 4)
            fast, stalled, cancelled, unprepared = (BatchSequence(barrier) for _ in range(4))
            fast_task = asyncio.create_task(run_fast_member())
            stalled_task = asyncio.create_task(run_stalled_member())
            cancelled_task = asyncio.create_task(cancelled.run_batch(programs[2], 0))
            await asyncio.sleep(0)
            assert starts == []
            unprepared.close()
            cancelled.close()
            results = await asyncio.gather(fast_task, stalled_task)
            assert cancelled_task.cancelled()
            return results

    for program, results in zip(programs[:2], asyncio.run(run_members()), strict=True):
        expected = [compute_expected_result(program, index, SHOT_COUNT) for index in range(3)]
        assert list(map(remove_costs, results)) == expected
    assert starts == [(0, [0, 1, 2]), (1, [0]), (2, [0]), (1, [1]), (2, [1])]
