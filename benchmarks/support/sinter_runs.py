"""Times sinter with PyMatching on the circuits that qpunet exports."""

import math
import multiprocessing
import os
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pymatching
import scipy.sparse
import sinter
import stim

from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration

_BATCH_SIZE = 1024
"""Batches of up to 65,536 shots were no faster at distance 3 to 11."""

_WARM_UP_S = 4.0
"""sinter ramps its batches up from one shot, so its first seconds understate its speed."""

_EVENT_SAMPLE_BITS = 1 << 29
_MAX_EVENT_SHOTS = 1 << 20


class EventRate(NamedTuple):
    """The mean and standard deviation of the detection events in `shot_count` of Stim's shots."""

    mean: float
    deviation: float
    shot_count: int


@dataclass
class Export:
    """A configuration's distributed circuit on disk, whole and pruned."""

    path: Path
    pruned_path: Path
    plan_signature: list[float]
    event_rate: EventRate


@dataclass
class SinterRun:
    """One run of sinter on all circuits at once, with a worker pinned to each core.

    Attributes:
        shot_s: by circuit, one worker's time per shot while every core is busy.
        startup_s: the wall time until every circuit had a first result.
        total_s: the measured wall time, or None if the run was cut short.
    """

    shot_counts: list[int]
    error_counts: list[int]
    shot_s: list[float]
    startup_s: float
    total_s: float | None
    worker_count: int

    def estimate_total_s(self, shot_count: int) -> float:
        """Return the wall time for `shot_count` shots of each circuit, extrapolated if need be."""
        if self.total_s is not None and set(self.shot_counts) == {shot_count}:
            return self.total_s
        return self.startup_s + shot_count * sum(self.shot_s) / self.worker_count


def get_plan_signature(plan: dict[str, Any]) -> list[float]:
    """Return figures that tell whether two runs of a configuration used the same plan."""
    return [plan["ebits_per_shot"], plan["predicted"]["mean_duration_s"]]


def find_relevant_detectors(circuit: stim.Circuit) -> list[bool]:
    """Mark the detectors in those components of the matching graph that flip an observable."""
    model = circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    edges = pymatching.Matching.from_detector_error_model(model).edges()
    ends = np.array([(left, left if right is None else right) for left, right, _ in edges])
    shape = (circuit.num_detectors, circuit.num_detectors)
    graph = scipy.sparse.coo_array((np.ones(len(ends)), (ends[:, 0], ends[:, 1])), shape)
    _, components = scipy.sparse.csgraph.connected_components(graph, directed=False)
    flipping_detectors = [left for left, _, data in edges if data["fault_ids"]]
    return list(np.isin(components, components[flipping_detectors]))


def prune_detectors(text: str) -> str:
    """Drop the detectors that cannot change a prediction. `text` has no REPEAT block."""
    is_relevant = iter(find_relevant_detectors(stim.Circuit(text)))
    lines = text.splitlines(keepends=True)
    pruned = "".join(line for line in lines if not line.startswith("DETECTOR") or next(is_relevant))
    if next(is_relevant, None) is not None:
        raise ValueError("the export declares detectors inside a REPEAT block")
    return pruned


def measure_event_rate(circuit: stim.Circuit) -> EventRate:
    shot_count = min(_EVENT_SAMPLE_BITS // circuit.num_detectors, _MAX_EVENT_SHOTS)
    events = circuit.compile_detector_sampler(seed=0).sample(shot_count, bit_packed=True)
    counts = np.bitwise_count(events).sum(axis=1)
    return EventRate(float(counts.mean()), float(counts.std()), shot_count)


def _export_configuration(configuration: Configuration, path: Path, is_pruned: bool) -> Export:
    compiled = compile_configuration(configuration, None, path.parent / "stages")
    text = compiled.export()
    export = Export(
        path,
        path.with_suffix(".pruned.stim"),
        get_plan_signature(compiled.summary),
        measure_event_rate(stim.Circuit(text)),
    )
    path.write_text(text)
    if is_pruned:
        export.pruned_path.write_text(prune_detectors(text))
    return export


def export_circuits(
    configurations: tuple[Configuration, ...], directory: Path, *, is_pruned: bool
) -> list[Export]:
    """Export generated circuits in parallel. Neither side's time includes this."""
    worker_count = min(len(configurations), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(_export_configuration, value, directory / f"{index}.stim", is_pruned)
            for index, value in enumerate(configurations)
        ]
        return [future.result() for future in futures]


def run_sinter(
    paths: list[Path], shot_count: int, duration_s: float | None = None, decoder: str = "pymatching"
) -> SinterRun:
    """Collect `shot_count` shots of each circuit, or for `duration_s` of steady state."""
    cores = sorted(os.sched_getaffinity(0))
    if duration_s is not None and len(paths) > len(cores):
        return _run_in_groups(paths, len(cores), duration_s, decoder)
    totals = [sinter.AnonTaskStats() for _ in paths]
    steady_shot_s: list[list[float]] = [[] for _ in paths]
    start_s, startup_s = time.monotonic(), None
    for progress in sinter.iter_collect(
        num_workers=len(cores),
        tasks=[
            sinter.Task(circuit_path=path, json_metadata=index, decoder=decoder)
            for index, path in enumerate(paths)
        ],
        max_shots=shot_count if duration_s is None else 1 << 60,
        max_batch_size=_BATCH_SIZE,
        max_batch_seconds=1,
        allowed_cpu_affinity_ids=cores,
    ):
        elapsed_s = time.monotonic() - start_s
        for stats in progress.new_stats:
            totals[stats.json_metadata] += stats.to_anon_stats()
            if startup_s is not None and elapsed_s > startup_s + _WARM_UP_S:
                steady_shot_s[stats.json_metadata].append(stats.seconds / stats.shots)
        if startup_s is None:
            has_started = all if duration_s is not None else any
            startup_s = elapsed_s if has_started(total.shots for total in totals) else None
        steady_s = elapsed_s - (startup_s or elapsed_s) - _WARM_UP_S
        if steady_s > (duration_s or math.inf) and all(steady_shot_s):
            break
    if duration_s is None:
        shot_s = [total.seconds / total.shots for total in totals]
    else:  # The median leaves out a late worker's first batch, which builds its graph.
        shot_s = list(map(statistics.median, steady_shot_s))
    return SinterRun(
        [total.shots for total in totals],
        [total.errors for total in totals],
        shot_s,
        startup_s or 0.0,
        time.monotonic() - start_s if duration_s is None else None,
        len(cores),
    )


def _run_in_groups(
    paths: list[Path], group_size: int, duration_s: float, decoder: str
) -> SinterRun:
    """sinter gives a worker one circuit until that is finished, so no run may have more."""
    runs = [
        run_sinter(paths[start : start + group_size], 0, duration_s, decoder)
        for start in range(0, len(paths), group_size)
    ]
    return SinterRun(
        [count for run in runs for count in run.shot_counts],
        [count for run in runs for count in run.error_counts],
        [seconds for run in runs for seconds in run.shot_s],
        runs[0].startup_s,
        None,
        group_size,
    )
