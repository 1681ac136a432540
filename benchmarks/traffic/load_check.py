"""Checks the load generator's history, against batches that are recomputed without a cluster."""

import contextlib
import math
import multiprocessing
import time
from collections import defaultdict
from typing import NamedTuple

from benchmarks.traffic.load_users import Traffic
from faults.checker import Violation, check_history
from faults.expected_results import ExpectedBatch, ExpectedResults, compute_expected_results
from faults.history import Call
from faults.recorder import RecordingClient, format_configuration_name
from qpunet.compute.gangs.node_options import count_cores


class _Task(NamedTuple):
    """Recomputes the first `batch_count` batches of configuration `index` of the sweep `key`."""

    traffic: Traffic
    key: str
    index: int
    batch_count: int


def _recompute(task: _Task) -> tuple[str, ExpectedResults]:
    configuration = task.traffic.create_sweep(task.key).configurations[task.index]
    name = format_configuration_name(task.key, task.index)
    return name, compute_expected_results(configuration, None, task.batch_count)


def read_around_cancellation(client: RecordingClient, traffic: Traffic) -> None:
    """Read a sweep before and after a certain change, which random arrivals may never do."""
    client.submit(traffic.create_sweep(key := "probe endless"))
    client.get_results(key)
    client.cancel(key)
    list(client.watch_progress(key))
    client.get_results(key)


def read_final_state(client: RecordingClient) -> None:
    """Read the results of every sweep, and the batches of every configuration that has some."""
    for key, _ in client.list_sweeps().reply:
        for index, row in enumerate(client.get_results(key, is_detailed=False).reply):
            if row["counts"]:
                client.list_batches(key, index)


def _convert_to_expected_results(batch_list: Call, traffic: Traffic) -> ExpectedResults:
    """Return the batches that the cluster listed. One that it skipped matches no digest."""
    rows = {index: (shot_count, digest) for index, shot_count, digest in batch_list.reply}
    skipped = max(rows.values())[0], ""
    batches = [
        ExpectedBatch(digest, {"committed_shots": shot_count})
        for shot_count, digest in (rows.get(index, skipped) for index in range(max(rows) + 1))
    ]
    total = sum(shot_count for shot_count, _ in rows.values())
    return ExpectedResults(
        batches, is_complete=total == traffic.get_shots(batch_list.key), is_recomputed=False
    )


def check_calls(calls: list[Call], traffic: Traffic, recompute_seconds: float) -> list[Violation]:
    """Return the violations in `calls`, which include those of `read_final_state`.

    Configurations are recomputed for `recompute_seconds`, those with the fewest shots first. The
    others' answers are checked against the digests that the cluster listed at the end.
    """
    empty_expected_results = ExpectedResults([], is_complete=False)
    expected_results_by_name: dict[str, ExpectedResults] = defaultdict(
        lambda: empty_expected_results
    )
    tasks = []
    batch_lists = [call for call in calls if call.operation == "batches"]
    for call in sorted(batch_lists, key=lambda call: sum(row[1] for row in call.reply)):
        expected_results = _convert_to_expected_results(call, traffic)
        expected_results_by_name[format_configuration_name(call.key, call.argument)] = (
            expected_results
        )
        tasks.append(_Task(traffic, call.key, call.argument, len(expected_results.batches)))
    deadline, recomputed_count = time.monotonic() + recompute_seconds, 0
    pool = multiprocessing.get_context("spawn").Pool(count_cores())
    with pool, contextlib.suppress(multiprocessing.TimeoutError):
        results = pool.imap_unordered(_recompute, tasks)
        while recomputed_count < len(tasks):
            remaining_s = deadline - time.monotonic()
            name, expected_results_by_name[name] = results.next(
                None if math.isinf(remaining_s) else remaining_s
            )
            recomputed_count += 1
    violations = check_history(calls, expected_results_by_name)
    print(
        f"{len(calls):,} answers checked, {recomputed_count:,} of {len(tasks):,} configurations "
        f"recomputed, {len(violations):,} violations",
        *sorted({violation.rule for violation in violations}),
    )
    return violations
