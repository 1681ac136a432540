import random

from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.work import WorkTraits
from qpunet.spec.plans import ConfigurationKey

BATCH_COUNT = 6


def test_identical_configurations_with_changing_limits_skip_no_batch():
    scheduler, generator, works = Scheduler(), random.Random(0), []
    scheduler.queue.add_sweep("sweep", "ada", 0)
    for index in range(2):
        key = ConfigurationKey("sweep", index)
        works.append(scheduler.add_work(key, BATCH_COUNT, "sample", WorkTraits()))
        scheduler.set_plan(works[-1], 1, 1.0, reuse_key="shared")
    holders = {}
    for _ in range(2000):
        work, index = generator.choice(works), generator.randrange(BATCH_COUNT)
        work.batch_limit = generator.randint(1, BATCH_COUNT)  # As with `max_errors`.
        if index in holders:
            holders.pop(index).release_batches((index,))
        elif work.is_pending(index):
            holders[index] = work
            work.claim_batches((index,))
        expected = min(set(range(work.batch_limit)) - holders.keys(), default=None)
        assert work.find_pending_batch() == expected
