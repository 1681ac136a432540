import asyncio
import itertools

from qpunet.support.network.concurrency import IterationLimiter


def test_an_iteration_limiter_passes_a_few_callers_in_each_iteration():
    async def count_passes():
        async def pass_limiter(index):
            await limiter.wait_for_turn()
            passed.append(index)

        limiter, counts = IterationLimiter(4), [0]
        tasks = [asyncio.create_task(pass_limiter(index)) for index in range(40)]
        while not all(task.done() for task in tasks):
            await asyncio.sleep(0)
            tasks[20].cancel()
            counts.append(len(passed))
        return counts

    passed = []
    counts = asyncio.run(count_passes())
    assert passed == [index for index in range(40) if index != 20]
    assert max(later - earlier for earlier, later in itertools.pairwise(counts)) == 4
