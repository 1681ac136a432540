"""The matcher against PyMatching, on the same pruned graphs and the same integer weights.

    python -m benchmarks.decoding.decoder speed --processes 1 32    # main-job and small graphs
    python -m benchmarks.decoding.decoder worst-case                # lattices far above threshold
    python -m benchmarks.decoding.decoder exactness                 # over 1,000,000 shots

Each exits with code 1 if a weight differs from PyMatching's.
"""

import argparse
import itertools
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.decoding.matching_problems import (
    Comparison,
    Problem,
    compare_with_pymatching,
    create_circuit_problem,
    create_lattice_problem,
    create_random_problem,
    list_defects,
)
from benchmarks.support.comparison import print_table
from benchmarks.throughput.main_job import NETWORKS, PLANS, REFERENCE_DISTANCE, build_case
from qpunet import Sweep
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.decoding.matching.fallback import build_pymatching
from qpunet.support.arrays import Array, map_arrays, pack_arrays

CreateProblem = Callable[[], Problem]
Call = tuple[Callable[[], Any], int]
"""A decoder bound to some shots, and their number."""

_FORK = multiprocessing.get_context("fork")
_DEFECTS_PER_CALL = 10_000
_REFERENCE_SHOT_COUNT = 1024
_WORST_CASES = [
    ((54, 30, 16), (0.1, 0.1, 0.1), False),
    ((54, 30, 16), (0.45, 0.45, 0.45), False),
    ((54, 12, 12), (0.48, 0.002, 0.002), False),
    ((30, 30, 16), (0.3, 0.3, 0.001), False),
    ((20_000,), (0.4,), False),
    ((64, 64), (0.3, 0.3), True),
    ((128, 128), (0.3, 0.3), True),
    ((256, 256), (0.3, 0.3), True),
    ((20, 20, 20), (0.1, 0.1, 0.1), True),
]
_CODES = {
    "repetition_code:memory": ((5, 25), (0.02, 0.08, 0.2)),
    "surface_code:rotated_memory_x": ((3, 7, 11), (0.002, 0.01, 0.03)),
    "surface_code:unrotated_memory_z": ((3, 7), (0.002, 0.01, 0.03)),
}
"""Distances, and noise below, near and above the threshold."""


def create_main_job_problem(case: dict[str, Any], shot_count: int) -> Problem:
    return create_circuit_problem(Sweep(sweep={"case": [case]}).export(), shot_count)


def _list_main_job_problems(options: argparse.Namespace) -> dict[str, CreateProblem]:
    return {
        f"d=31 {basis} {network[0]} QPUs {plan}": partial(
            create_main_job_problem,
            build_case(basis, network, plan, REFERENCE_DISTANCE),
            _REFERENCE_SHOT_COUNT,
        )
        for basis, network, plan in itertools.product(options.bases, NETWORKS, options.plans)
    }


def _split_calls(syndromes: Array) -> list[Array]:
    call_count = int(np.clip(syndromes.sum() // _DEFECTS_PER_CALL, 1, len(syndromes)))
    return np.array_split(syndromes, call_count)


def _time_calls(calls: Iterator[Call], barrier: Any, duration_s: float) -> tuple[float, int]:
    """Return the CPU seconds and the shots of one timed run."""
    next(calls)[0]()  # Fill the caches, and copy the pages that a forked process writes to.
    barrier.wait()
    deadline, start_s, shot_count = time.monotonic() + duration_s, time.process_time(), 0
    while time.monotonic() < deadline:
        decode, size = next(calls)
        decode()
        shot_count += size
    return time.process_time() - start_s, shot_count


def _time_decoders(
    decoders: list[list[Call]], process_count: int, options: argparse.Namespace
) -> Array:
    """Return CPU seconds per shot by [decoder, repeat]. The processes decode different shots."""
    barrier, results = _FORK.Barrier(process_count), _FORK.SimpleQueue()

    def run_worker(index: int) -> None:
        streams = [
            itertools.islice(itertools.cycle(calls), index * len(calls) // process_count, None)
            for calls in decoders
        ]
        runs = streams * options.repeats
        results.put([_time_calls(calls, barrier, options.seconds) for calls in runs])

    workers = [_FORK.Process(target=run_worker, args=(index,)) for index in range(process_count)]
    for worker in workers:
        worker.start()
    cpu_s, shot_counts = np.sum([results.get() for _ in workers], axis=0).T
    for worker in workers:
        worker.join()
    return np.reshape(cpu_s / shot_counts, (options.repeats, len(decoders))).T


def _measure_speed(problem: Problem, options: argparse.Namespace) -> list[list[float]]:
    """Return a row of figures for each process count."""
    start_s = time.process_time()
    tables = build_matching_tables(*problem.graph)
    build_s = time.process_time() - start_s
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(pack_arrays(tables))
        matcher = Matcher(map_arrays(Path(file.name)))
    parts = _split_calls(problem.syndromes)
    peer = build_pymatching(*problem.graph)
    decode_peer = partial(peer.decode_batch, bit_packed_shots=True, return_weights=True)
    own_calls: list[Call] = [(partial(matcher.decode, *list_defects(p)), len(p)) for p in parts]
    peer_calls: list[Call] = [
        (partial(decode_peer, np.packbits(p, axis=1, bitorder="little")), len(p)) for p in parts
    ]
    if not np.array_equal(own_calls[0][0]()[1], peer_calls[0][0]()[1]):
        raise SystemExit("the weights differ from PyMatching's")
    fallback_share = matcher.fallback_count / len(parts[0])
    defect_count = problem.syndromes.sum() / len(problem.syndromes)
    rows = []
    for process_count in options.processes:
        own_s, peer_s = _time_decoders([own_calls, peer_calls], process_count, options)
        times_us = [1e6 * np.median(own_s), 1e6 * np.median(peer_s)]
        ratios = np.percentile(peer_s / own_s, (50, 0, 100))
        rows.append([process_count, defect_count, build_s, fallback_share, *times_us, *ratios])
    return rows


def _compare_speeds(problems: dict[str, CreateProblem], options: argparse.Namespace) -> None:
    compare_with_pymatching(create_random_problem(0, 10, 1))  # Compile the kernels.
    with ProcessPoolExecutor(max(options.processes), _FORK) as pool:
        created = {name: pool.submit(create) for name, create in problems.items()}
    rows = []
    for name in problems:
        print(f"Timing {name}", file=sys.stderr)
        rows += [(name, row) for row in _measure_speed(created.pop(name).result(), options)]
    columns = ["processes", "defects", "tables s", "fallback", "us/shot", "PyMatching", "ratio"]
    formats = ("d", ",.1f", ".2f", ".0%", ",.2f", ",.2f", ".1f", ".1f", ".1f")
    print_table(
        f"CPU time, median of {options.repeats} alternating runs",
        ["graph", *columns, "min", "max"],
        ([name, *map(format, row, formats)] for name, row in rows),
    )
    for process_count in options.processes:
        mean = statistics.geometric_mean(row[-3] for _, row in rows if row[0] == process_count)
        print(f"Geometric mean of the ratios with {process_count} processes: {mean:.1f}\n")


def run_speed(options: argparse.Namespace) -> None:
    small_problems = {
        f"d={distance} baseline": partial(
            create_main_job_problem,
            build_case("x", NETWORKS[1], "baseline", distance),
            5_000_000 // distance**2,
        )
        for distance in options.small_distances
    }
    for problems in filter(None, (small_problems, _list_main_job_problems(options))):
        _compare_speeds(problems, options)


def run_worst_case(options: argparse.Namespace) -> None:
    problems: dict[str, CreateProblem] = {
        f"{'torus' if is_periodic else 'box'} {shape} p={rates}": partial(
            create_lattice_problem, shape, rates, 1, is_periodic=is_periodic
        )
        for shape, rates, is_periodic in _WORST_CASES
    }
    _compare_speeds(problems, options)


def _list_exactness_problems(options: argparse.Namespace) -> dict[str, list[CreateProblem]]:
    families: dict[str, list[CreateProblem]] = {
        "main-job graphs": list(_list_main_job_problems(options).values()),
        "random, up to 500 nodes": [
            partial(create_random_problem, seed, 500, 50) for seed in range(600)
        ],
        "random, up to 100 nodes": [
            partial(create_random_problem, seed, 100, 200) for seed in range(1000, 4000)
        ],
        "toric code": [
            partial(create_lattice_problem, shape, [rate] * len(shape), 5000, is_periodic=True)
            for shape, rates in (((24, 24), (0.03, 0.1, 0.2)), ((8, 8, 8), (0.01, 0.03, 0.1)))
            for rate in rates
        ],
    }
    for generator, (distances, noises) in _CODES.items():
        families[generator] = [
            partial(create_circuit_problem, generate_circuit_text(generator, size, size, p), 20_000)
            for size, p in itertools.product(distances, noises)
        ]
    return families


def _compare_problem(create: CreateProblem) -> Comparison:
    return compare_with_pymatching(create())


def run_exactness(options: argparse.Namespace) -> None:
    compare_with_pymatching(create_random_problem(0, 10, 1))  # Compile the kernels.
    with ProcessPoolExecutor(max(options.processes), _FORK) as pool:
        results = {
            name: pool.map(_compare_problem, problems)
            for name, problems in _list_exactness_problems(options).items()
        }
        totals = {name: np.sum(list(counts), axis=0) for name, counts in results.items()}
    totals["total"] = np.sum(list(totals.values()), axis=0)
    print_table(
        "Shots. A tie has PyMatching's weight and another prediction.",
        ["family", "shots", "wrong", "ties", "fallback"],
        ([name, *(f"{count:,.0f}" for count in counts.flat)] for name, counts in totals.items()),
    )
    sys.exit(1 if Comparison(*totals["total"]).wrong_count else 0)


def main() -> None:
    commands = {"speed": run_speed, "worst-case": run_worst_case, "exactness": run_exactness}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("command", choices=commands)
    add("--processes", nargs="+", type=int, default=[1, os.cpu_count()])
    add("--bases", nargs="+", choices=("x", "z"), default=("x", "z"))
    add("--plans", nargs="+", choices=PLANS, default=list(PLANS))
    add("--small-distances", nargs="*", type=int, default=(3, 5, 7, 11))
    add("--repeats", type=int, default=3)
    add("--seconds", type=float, default=1.0, help="the duration of each timed run")
    options = parser.parse_args()
    commands[options.command](options)


if __name__ == "__main__":
    main()
