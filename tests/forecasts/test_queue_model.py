"""The model of the queue against the scheduler itself, on simulated hosts."""

import random

import numpy as np
import pytest

from qpunet.control.forecasts.queue_model import UserBacklog, predict_times
from tests.support.scheduling import Simulation


def read_backlogs(simulation):
    """Return the users' exact backlogs, and their jobs in the same order."""
    queue, backlogs, jobs = simulation.scheduler.queue, [], []
    for user in queue.users.values():
        rows = []
        for sweep in user.list_first():
            jobs.append(job := simulation.jobs[sweep.sweep_id, 0])
            seconds = (job.batch_count - len(job.committed)) * job.batch_seconds
            size = sweep.estimate_size_seconds(user.list_first(1)[0])
            rows.append((sweep.priority, size, False, seconds, 0.0))
        columns = map(np.array, zip(*rows, strict=True))
        backlogs.append(UserBacklog(queue.get_virtual_time(user), *columns))
    return backlogs, jobs


@pytest.mark.parametrize("seed", range(4))
def test_finish_times_are_those_of_the_scheduler(seed):
    generator, simulation = random.Random(seed), Simulation()
    for _ in range(12):
        [user] = generator.choices("abcd", (8, 4, 2, 1))
        batch_count, priority = generator.randint(50, 300), generator.choice([0, 0, 1])
        simulation.submit(user, 1, batch_count, 1, 0.2, priority)
    simulation.run(10)
    backlogs, jobs = read_backlogs(simulation)
    _, finishes = predict_times(backlogs, 8)
    simulation.run_until_idle(timeout=1000)
    assert finishes == pytest.approx([job.finished_at - 10 for job in jobs], rel=0.1, abs=4)


def test_a_far_smaller_sweep_shares_the_turn_of_a_large_one_of_its_priority():
    priorities, sizes = np.array([1, 1, 1, 1, 0]), np.array([40.0, 1000, 500, 10, 10])
    backlog = UserBacklog(5.0, priorities, sizes, np.zeros(5, bool), sizes, np.zeros(5))
    starts, finishes = predict_times([backlog], 2)
    assert 2 * starts == pytest.approx([0, 40, 1050, 40, 1550])
    assert 2 * finishes == pytest.approx([40, 1050, 1550, 60, 1560], abs=1)
