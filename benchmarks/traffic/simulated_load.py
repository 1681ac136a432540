"""Runs the arrivals of `load` through the scheduler, on 16 simulated workers of 2 cores.

python -m benchmarks.traffic.simulated_load --seeds 6
"""

import argparse
import random
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from qpunet.scheduler.work import WorkTraits
from tests.support.scheduling import STEP_S, Job, Simulation, create_reference_jobs

_USERS = [f"user-{index}" for index in range(40)]
_GUESTS = [f"guest-{index}" for index in range(20)]
_USER_WEIGHTS = 1 / np.arange(1, len(_USERS) + 1)
_WARM_UP_S, _LAST_ARRIVAL_S, _END_S = 120, 420, 480
_ARRIVALS = [
    ("small", True, 1),
    ("small", False, 0.5),
    ("reference", True, 0.15),
    ("reference", False, 0.1),
    ("planned", True, 0.15),
    ("cancelled", False, 1),
]
"""Each kind of job, whether guests submit it, and its rate a second."""


def create_job(kind: str, user: str, search_key: str) -> Job:
    if kind == "small":
        return Job(user, 1, 0.05, 0.8)
    compile_seconds, search_key = (12, kind) if kind == "planned" else (18, search_key)
    return Job(user, 61, 4.5, compile_seconds, WorkTraits(None, search_key), batch_core_count=2)


def simulate_load(seed: int) -> tuple[list[tuple[str, float]], list[float]]:
    """Return each job's kind and wait for a first result, and each user's CPU time."""
    generator, simulation, jobs, cancellations = random.Random(seed), Simulation(0), [], {}
    for _ in range(16):
        simulation.add_machine(2, is_worker=True)
    for index, user in enumerate(_USERS):
        for job in (backlog := create_reference_jobs(user, 8, index)):
            job.traits = job.traits._replace(search_key=job.traits.family_key)
        simulation.submit_jobs(backlog)
    simulation.submit("first", 1, 1, 4.5, 12, traits=WorkTraits(None, "planned"))
    simulation.run(_WARM_UP_S)
    while simulation.now < _END_S:
        for kind, is_guest, rate in _ARRIVALS if simulation.now < _LAST_ARRIVAL_S else ():
            if generator.random() >= rate * STEP_S:
                continue
            [user] = generator.choices(*([_GUESTS] if is_guest else [_USERS, _USER_WEIGHTS]))
            [job] = simulation.submit_jobs([create_job(kind, user, f"new {len(simulation.jobs)}")])
            jobs.append((kind, job))
            if kind == "cancelled" or (is_guest and kind != "small"):
                delay_s = _END_S if is_guest else 0.3 + generator.expovariate(1)
                cancellations[next(reversed(simulation.jobs))] = simulation.now + delay_s
        simulation.run(STEP_S)
        for key, deadline in list(cancellations.items()):
            if simulation.jobs[key].first_result_at or simulation.now > deadline:
                simulation.scheduler.remove_work(simulation.scheduler.queue.works[key])
                del cancellations[key]
    waits = [(kind, (job.first_result_at or _END_S) - job.submitted_at) for kind, job in jobs]
    return waits, [simulation.cpu_seconds[user] for user in _USERS]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=6)
    seed_count, waits_s = parser.parse_args().seeds, defaultdict(list)
    with ProcessPoolExecutor(seed_count) as pool:
        for waits, (busiest, *others) in pool.map(simulate_load, range(seed_count)):
            print(f"CPU seconds: busiest {busiest:.0f}, others {min(others):.0f}-{max(others):.0f}")
            for kind, wait_s in waits:
                waits_s[kind].append(wait_s)
    for kind in ("small", "planned", "reference"):
        print(f"{kind}: p50, p99, max", *np.percentile(waits_s[kind], [50, 99, 100]).round(1))


if __name__ == "__main__":
    main()
