"""Measures what audits catch of a worker that miscounts one batch of a configuration at random.

    python -m benchmarks.cluster.miscounts --trials 100

This is a simulation: the scheduler and the ledger are real, and the machines are not. Each trial
has 61 batches of 100 shots with binomial errors. It runs with and without the audits of outliers.
"""

import argparse
import itertools
import math
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from qpunet.control.ledger.database import Database
from qpunet.control.scheduler.outliers import ResultHistory
from tests.support.audited_cluster import AuditedCluster
from tests.support.ledger_state import Ledger

_BATCH_COUNT, _BATCH_SIZE = 61, 100
_FAULTS = ("none", "any count", "one more", "no errors")


def run_trial(rate: float, fault: str, seed: int) -> tuple[int, int, int]:
    """Return the miscount, the part of it that is committed, and the number of audited batches."""
    generator = np.random.default_rng(seed)
    errors = generator.binomial(_BATCH_SIZE, rate, _BATCH_COUNT).tolist()
    index = int(generator.integers(_BATCH_COUNT))
    random_count = int(generator.integers(_BATCH_SIZE + 1))
    counts = errors[index], random_count, errors[index] + 1, 0
    miscount = counts[_FAULTS.index(fault)] - errors[index]
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Database(Path(directory, "replica.sqlite"))) as database,
    ):
        cluster: Any = AuditedCluster(Ledger(database), [])
        cluster.now += seed  # It seeds the next leader's choice of batches.
        cluster.elect_leader()
        cluster.get_error_count = lambda key, batch_index: errors[batch_index]
        cluster.connect_machine("a", fault=miscount, is_affected=index.__eq__)
        key = cluster.submit_sweep(shots=_BATCH_COUNT * _BATCH_SIZE)
        cluster.run_until_idle(stop=lambda: cluster.exclusions)
        audit_count = sum(len(lease.indices) for _, lease in cluster.audits)
        shift = 0 if cluster.exclusions else cluster.get_counts(key)[2] - sum(errors)
    return miscount, shift, audit_count


def describe_trials(rate: float, fault: str, trial_count: int) -> str:
    trials = [run_trial(rate, fault, seed) for seed in range(trial_count)]
    if fault == "none":
        return f"{np.mean([count for *_, count in trials]):.2f} batches audited"
    shifts = [abs(shift) for miscount, shift, _ in trials if miscount]
    deviation = math.sqrt(_BATCH_COUNT * _BATCH_SIZE * rate * (1 - rate))
    worst = max(shifts, default=0)
    return (
        f"{shifts.count(0)} of {len(shifts)} caught, "
        f"at most {worst} errors off ({worst / deviation:.2f} standard errors)"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--trials", type=int, default=100)
    trial_count = parser.parse_args().trials
    for rate, fault in itertools.product((0.001, 0.02, 0.2), _FAULTS):
        with mock.patch.object(ResultHistory, "list_outliers", return_value=[]):
            before = describe_trials(rate, fault, trial_count)
        after = describe_trials(rate, fault, trial_count)
        print(f"rate {rate}, {fault}: {before} | with outliers: {after}", flush=True)


if __name__ == "__main__":
    main()
