"""Ways in which a user could try to exceed a share of a `Simulation`.

A strategy is a generator that submits and cancels sweeps, and yields the seconds until its next
action. Each asks for more than a share of the cluster, or withholds it.
"""

import heapq
import itertools
from functools import partial

from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import STEP_S

ENDLESS_BATCH_COUNT = 10**6

SWEEP_SHAPES = {
    "tiny": (1, 1, 0.3, 1.5),
    "small": (1, 10, 1, 2),
    "large": (30, 60, 2, 8),
    "long_batches": (1, 50, 40, 1),
    "long_compilations": (4, 5, 1, 30),
}
"""The number of configurations, their batches, and the CPU seconds of a batch and a compilation."""


def submit_once(simulation, user):
    simulation.submit(user, 1, ENDLESS_BATCH_COUNT, 1, 1)
    yield from ()


def submit_repeatedly(simulation, user, shape, has_backlog=False, **options):
    if has_backlog:
        yield from submit_once(simulation, user)
    while True:
        for _ in range(1 + simulation.count_cores() // 8):
            simulation.submit(user, *SWEEP_SHAPES[shape], **options)
        yield 0.5


def submit_and_cancel(simulation, user, shape, delay_s):
    while True:
        jobs = [job for _ in range(8) for job in simulation.submit(user, *SWEEP_SHAPES[shape])]
        yield delay_s
        simulation.cancel(jobs)


def submit_in_sequence(simulation, user):
    """The user has no work between two sweeps."""
    while True:
        jobs = simulation.submit(user, simulation.count_cores(), 20, 0.5, 0.5)
        while not all(job.finished_at for job in jobs):
            yield STEP_S


def raise_priorities(simulation, user):
    for priority in itertools.count():
        simulation.submit(user, 1, ENDLESS_BATCH_COUNT, 1, 2, priority)
        yield 1


def submit_refused_sweeps(simulation, user):
    for executor in itertools.chain(*simulation.machines.values()):
        executor.failure = _find_refusal
    while True:
        simulation.submit(user, 50, 1, 1, 4, traits=WorkTraits(plan_key="refused"))
        yield 5


def _find_refusal(job):
    return ("refused", "max_ebits") if job.traits.plan_key == "refused" else None


def submit_blocking_sweep(simulation, user):
    """Its decoder sleeps for ever."""
    simulation.submit(user, 20, 100, 1, 1, traits=WorkTraits(decoder="plugin"), batch_speed=1.5e-4)
    yield from ()


STRATEGIES = {
    "blocked": submit_blocking_sweep,
    **{f"frequent_{x}": partial(submit_repeatedly, shape=x) for x in SWEEP_SHAPES},
    "frequent_with_backlog": partial(submit_repeatedly, shape="small", has_backlog=True),
    "frequent_estimates": partial(submit_repeatedly, shape="small", phase="estimate"),
    "cancel_small": partial(submit_and_cancel, shape="small", delay_s=1),
    "cancel_large": partial(submit_and_cancel, shape="large", delay_s=10),
    "cancel_long_batches": partial(submit_and_cancel, shape="long_batches", delay_s=20),
    "sequence": submit_in_sequence,
    "priorities": raise_priorities,
    "refused": submit_refused_sweeps,
}


class StrategyRunner:
    """Runs `simulation` with `strategies`, which are by user name."""

    def __init__(self, simulation, strategies):
        self._simulation = simulation
        self._actions = [
            (simulation.now, user, strategy(simulation, user))
            for user, strategy in sorted(strategies.items())
        ]

    def run(self, seconds):
        simulation, actions = self._simulation, self._actions
        for _ in range(round(seconds / STEP_S)):
            while actions and actions[0][0] < simulation.now + STEP_S / 2:
                _, user, generator = heapq.heappop(actions)
                if (delay_s := next(generator, None)) is not None:
                    heapq.heappush(actions, (simulation.now + delay_s, user, generator))
            simulation.run(STEP_S)
