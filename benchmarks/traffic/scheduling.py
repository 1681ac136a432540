"""Runs a Zipf trace of 40 users through the scheduler, on simulated hosts and a simulated clock.

Each user has a sweep of 300 reference-size configurations queued, and submits further jobs.

    python -m benchmarks.traffic.scheduling --machines 16
    python -m benchmarks.traffic.scheduling --machines 4 --backlog 50000
"""

import argparse
import random
import time

import numpy as np

from tests.support.scheduling import STEP_S, Simulation

_USER_COUNT = 40
_REFERENCE = {"batch_count": 62, "batch_seconds": 4, "compile_seconds": 12}
_JOBS = {
    "small": (0.5, 1, {"batch_count": 1, "batch_seconds": 0.2, "compile_seconds": 0.3}),
    "reference": (0.1, 1, _REFERENCE),
    "sweep": (0.1, 30, _REFERENCE),
}
"""By kind: arrivals a second, configurations, and the cost of each."""


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=16, help="of 8 cores")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--backlog", type=int, default=0, help="further sweeps of the first user")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    generator, simulation = random.Random(options.seed), Simulation(options.machines, 1)
    users = [f"user-{index}" for index in range(_USER_COUNT)]
    weights = 1 / np.arange(1, _USER_COUNT + 1)
    for user in users:
        simulation.submit(user, 300, **_REFERENCE)
        simulation.run(STEP_S)
    for _ in range(options.backlog):
        simulation.submit(users[0], 1, **_REFERENCE)
    sweeps = {kind: [] for kind in _JOBS}
    start_s = time.process_time()
    for step in range(round(options.seconds / STEP_S)):
        for kind, (rate, count, costs) in _JOBS.items():
            if generator.random() < rate * STEP_S and step * STEP_S < options.seconds - 60:
                [user] = generator.choices(users, weights)
                sweeps[kind].append(simulation.submit(user, count, **costs))
        simulation.run(STEP_S)
    print(f"CPU time: {(time.process_time() - start_s) / options.seconds:.1%} of a core")
    for kind, kind_sweeps in sweeps.items():
        waits = [
            min(job.first_result_at or simulation.now for job in jobs) - jobs[0].submitted_at
            for jobs in kind_sweeps
        ]
        print(f"first result, {kind}: median {np.median(waits):.1f} s, worst {max(waits):.1f} s")
    large_jobs = [job for job in simulation.jobs.values() if job.batch_count > 1 and job.has_plan]
    unfinished_jobs = [job for job in large_jobs if job.finished_at is None]
    shares = [simulation.cpu_seconds[user] for user in users[1:]]
    print(
        f"large configurations: {len(large_jobs) - len(unfinished_jobs)} finished, "
        f"{len(unfinished_jobs)} running, {sum(bool(job.committed) for job in unfinished_jobs)} of "
        f"them with batches; {sum(job.committed.total() for job in large_jobs)} batches; "
        f"CPU time of all users but the first: {min(shares):.0f} to {max(shares):.0f} s"
    )


if __name__ == "__main__":
    main()
