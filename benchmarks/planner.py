"""Measures the planner in this process: pairs, logical error rates and planning time.

    python benchmarks/planner.py ebits [CIRCUIT:QPU_COUNT:DATA_QUBITS:TARGET ...]
    python benchmarks/planner.py reference | accuracy | families | speed | scale
    python benchmarks/planner.py random --seed SEED --case-count COUNT

The exit code is 1 if a target is missed. Times are those of one core with compiled kernels.
"""

import argparse
import itertools
import math
import random
import resource
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from comparison import print_table
from planner_circuits import (
    generate_lattice_surgery,
    generate_memory,
    generate_random_layers,
    generate_toric_memory,
)

from qpunet.arrays import map_arrays
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.pipeline import (
    CompiledConfiguration,
    compile_configuration,
    write_decoder_file,
)
from qpunet.decoding.tally import Tallier
from qpunet.engine.local import run_batch
from qpunet.engine.streams import derive_batch_key
from qpunet.errors import RefusalError
from qpunet.spec.configuration import Configuration, hash_circuit_text

Sections = dict[str, dict[str, Any]]

BASELINE = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
FIXED_PLANS = {
    "baseline": BASELINE,
    "packed": {"partition": "hypergraph", "remote_gate": "gate", "packing": "full"},
    "hypergraph": {"partition": "hypergraph", "remote_gate": "gate", "packing": "none"},
    "graph, state": {"partition": "graph", "remote_gate": "state"},
    "hypergraph, state": {"partition": "hypergraph", "remote_gate": "state"},
}
# Distance, QPUs, fidelity and T2.
ACCURACY_POINTS = [
    (7, 3, 0.97, 10),
    (9, 4, 0.95, 60),
    (11, 6, 0.97, 10),
    (13, 8, 0.95, 60),
    (17, 14, 0.95, 10),
    (21, 22, 0.95, 60),
]
_MAX_BATCH_BITS = 1 << 28


class Case(NamedTuple):
    """A circuit on a network."""

    name: str
    text: str
    sections: Sections


class Count(NamedTuple):
    """The logical errors of one plan. A refused plan has no shots."""

    error_count: int
    shot_count: int

    @property
    def rate(self) -> float:
        """The error rate, with half an error if none was seen."""
        return max(self.error_count, 0.5) / self.shot_count if self.shot_count else math.inf

    def __str__(self) -> str:
        return f"{self.rate:.2e} ({self.error_count})" if self.shot_count else "refused"


def compile_case(
    case: Case, plan: dict[str, Any], cache_directory: Path | None = None
) -> tuple[CompiledConfiguration, float]:
    """Return the plan of `case` under the options `plan`, and the seconds that it took."""
    circuit = {"digest": hash_circuit_text(case.text), "name": "benchmark"}
    configuration = Configuration.model_validate({"circuit": circuit, "plan": plan} | case.sections)
    start = time.process_time()
    compiled = compile_configuration(configuration, case.text, cache_directory)
    return compiled, time.process_time() - start


def count_errors(compiled: CompiledConfiguration, max_errors: int, max_shots: int) -> Count:
    """Sample and decode batches until either limit is reached."""
    batch_size = min(
        max_shots, 4096 * max(_MAX_BATCH_BITS // compiled.circuit.record_count >> 12, 1)
    )
    batch_size = min(batch_size, 1 << 13)
    error_count = shot_count = 0
    with tempfile.TemporaryDirectory() as name:
        compiled.write_programs(Path(name))
        write_decoder_file(compiled.build_decoder_model(), Path(name))
        tallier = Tallier(
            *(map_arrays(Path(name, file)) for file in ("readout.bin", "decoder.bin"))
        )
        while error_count < max_errors and shot_count < max_shots:
            key = derive_batch_key(compiled.stream_key, shot_count // batch_size)
            records, _, _ = run_batch(Path(name), key, batch_size)
            error_count += tallier.tally(records, batch_size).errors
            shot_count += batch_size
    return Count(error_count, shot_count)


def measure_plan(case: Case, plan: dict[str, Any], options: argparse.Namespace) -> Count:
    try:
        return count_errors(compile_case(case, plan)[0], options.max_errors, options.max_shots)
    except RefusalError:
        return Count(0, 0)


def compare_plans(cases: list[Case], options: argparse.Namespace) -> tuple[list[list[Count]], bool]:
    """Print each case's errors under the default plan and then under each fixed plan.

    Returns the counts, and whether the default is never three standard deviations worse.
    """
    plans = {"auto": {}, **FIXED_PLANS}
    with ProcessPoolExecutor(options.workers) as pool:
        futures = [
            [pool.submit(measure_plan, c, p, options) for p in plans.values()] for c in cases
        ]
        counts = [[future.result() for future in row] for row in futures]
    rows, is_never_worse = [], True
    for case, (auto, *fixed) in zip(cases, counts, strict=True):
        best = min(fixed, key=lambda count: count.rate)
        deviation = math.sqrt(1 / max(auto.error_count, 1) + 1 / max(best.error_count, 1))
        is_worse = math.log(auto.rate / best.rate) > 3 * deviation
        is_never_worse &= not is_worse
        gains = (
            f"{fixed[0].rate / auto.rate:.1f}",
            f"{best.rate / auto.rate:.2f}{' WORSE' * is_worse}",
        )
        rows.append([case.name, *map(str, (auto, *fixed)), *gains])
    print_table("Logical error rate (errors)", ["case", *plans, "gain", "over best fixed"], rows)
    return counts, is_never_worse


def run_accuracy(options: argparse.Namespace) -> bool:
    """Target: 2x below the baseline in geometric mean where its rate is from 1e-4 to 0.2."""
    cases = [
        Case(
            f"{basis} d={distance} {qpu_count} QPUs F={fidelity} T2={t2}",
            generate_memory(distance, distance, basis),
            {
                "network": {"qpu_count": qpu_count},
                "link": {"fidelity": fidelity},
                "qpu": {"t2": t2},
            },
        )
        for (distance, qpu_count, fidelity, t2), basis in itertools.product(ACCURACY_POINTS, "xz")
    ]
    counts, is_never_worse = compare_plans(cases, options)
    gains = [row[1].rate / row[0].rate for row in counts if 1e-4 <= row[1].rate <= 0.2]
    gain = statistics.geometric_mean(gains)
    print(f"geometric mean gain over {len(gains)} points: {gain:.2f} (target 2)")
    return is_never_worse and gain >= 2 and len(gains) >= 8


def run_families(options: argparse.Namespace) -> bool:
    """Target: never significantly worse than a fixed plan, on other codes and topologies."""
    codes = {
        "unrotated x": (generate_circuit_text("surface_code:unrotated_memory_x", 7, 7, 0.001), 5),
        "unrotated z": (generate_circuit_text("surface_code:unrotated_memory_z", 7, 7, 0.001), 5),
        "repetition": (generate_circuit_text("repetition_code:memory", 7, 20, 0.02), 4),
        "colour": (generate_circuit_text("color_code:memory_xyz", 5, 3, 0.001), 3),
        "toric": (generate_toric_memory(6, uses_products=False), 4),
        "toric, MPP": (generate_toric_memory(6, uses_products=True), 4),
        "surgery x": (generate_lattice_surgery(3, 3, "X", 0.001), 2),
        "surgery z": (generate_lattice_surgery(3, 3, "Z", 0.001), 2),
    }
    cases = [Case(name, text, {"network": {"qpu_count": n}}) for name, (text, n) in codes.items()]
    for topology, basis in itertools.product(("grid", "line"), "xz"):
        network = {"qpu_count": 6, "topology": topology}
        cases.append(
            Case(f"{basis}, {topology}", generate_memory(9, 9, basis), {"network": network})
        )
    return compare_plans(cases, options)[1]


def _draw_case(rng: random.Random) -> Case:
    """Return a random code on a random network."""
    basis, noise = rng.choice("xz"), rng.choice([0.0003, 0.001, 0.002])
    rounds, size = rng.randint(2, 10), rng.randint(3, 8)
    generators = {
        "rotated": (f"surface_code:rotated_memory_{basis}", size + rng.randint(0, 3)),
        "unrotated": (f"surface_code:unrotated_memory_{basis}", size),
        "colour": ("color_code:memory_xyz", 3),
    }
    family = rng.choice([*generators, "rotated", "toric", "surgery"])
    if family == "toric":
        text = generate_toric_memory(size // 2 + 2, uses_products=basis == "x")
    elif family == "surgery":
        text = generate_lattice_surgery(size // 6 * 2 + 3, rounds // 3 + 2, basis.upper(), noise)
    else:
        text = generate_circuit_text(*generators[family], rounds, noise)
    qubit_count = parse_circuit(text).qubit_count
    qpu_count = qubit_count // 45 + rng.randint(2, 4)
    topology = rng.choice(["all_to_all", "all_to_all", "grid", "ring", "line"])
    network = {"qpu_count": qpu_count, "topology": topology, "comm_qubits": rng.randint(2, 6)}
    fidelity, t2 = rng.choice([0.95, 0.96, 0.97, 0.98]), rng.choice([10, 30, 100])
    name = f"{family} {basis}, {qubit_count} qubits, {topology} of {qpu_count}"
    return Case(name, text, {"network": network, "link": {"fidelity": fidelity}, "qpu": {"t2": t2}})


def run_random(options: argparse.Namespace) -> bool:
    """Target: never significantly worse than a fixed plan, on cases that a new seed draws."""
    rng = random.Random(options.seed)
    counts, is_never_worse = compare_plans(
        [_draw_case(rng) for _ in range(options.case_count)], options
    )
    gains = [min(count.rate for count in fixed) / auto.rate for auto, *fixed in counts]
    print(f"geometric mean gain over the best fixed plan: {statistics.geometric_mean(gains):.2f}")
    return is_never_worse


def _parse_ebit_case(argument: str) -> tuple[str, str, int, int, int]:
    path, qpu_count, data_qubits, target = argument.rsplit(":", 3)
    text = Path(path).read_text(encoding="utf-8")
    return Path(path).name, text, int(qpu_count), int(data_qubits), int(target)


def run_ebits(options: argparse.Namespace) -> bool:
    """Targets: the pair counts below, with unlimited communication qubits and no balance limit."""
    problems = [
        ("d=7", generate_memory(7, 7), 4, 26, 97),
        ("d=11", generate_memory(11, 11), 6, 50, 330),
        ("reference", generate_memory(31, 54), 40, 50, 19_000),
        *map(_parse_ebit_case, options.circuits),
    ]
    rows, is_met = [], True
    for name, text, qpu_count, data_qubits, target in problems:
        network = {"qpu_count": qpu_count, "data_qubits": data_qubits, "comm_qubits": 1000}
        plan = {"objective": "ebits", "max_imbalance": math.inf}
        compiled, seconds = compile_case(Case(name, text, {"network": network}), plan)
        ebits, time_limit = compiled.summary["ebits_per_shot"], 20 if name == "reference" else 5
        is_met &= ebits <= target and seconds <= time_limit
        rows.append([name, f"{ebits:.0f}", str(target), f"{seconds:.1f}", str(time_limit)])
    print_table("Pairs per shot", ["circuit", "pairs", "target", "seconds", "target"], rows)
    return is_met


def _create_reference_case(**sections: dict[str, Any]) -> Case:
    return Case(
        "reference", generate_memory(31, 54, "x"), {"network": {"qpu_count": 48}} | sections
    )


def run_reference(options: argparse.Namespace) -> bool:
    """Targets, with default values on 48 QPUs: 14 s a shot, and an X error rate of 0.05."""
    rows = []
    for name, plan in (("baseline", BASELINE), ("auto", {})):
        compiled, _ = compile_case(_create_reference_case(), plan)
        duration = compiled.summary["predicted"]["mean_duration_s"]
        count = count_errors(compiled, options.max_errors, min(options.max_shots, 4096))
        rows.append(
            [name, f"{compiled.summary['ebits_per_shot']:.0f}", f"{duration:.2f}", str(count)]
        )
    print_table("Reference circuit", ["plan", "pairs", "seconds a shot", "error rate"], rows)
    return duration <= 14 and count.rate <= 0.05


def run_speed(_: argparse.Namespace) -> bool:
    """Target: 20 s for a new reference-size plan. A sweep shares the work across link values."""
    small = Case("d=5", generate_memory(5, 5), {"network": {"qpu_count": 4}})
    noisy_z = _create_reference_case(link={"fidelity": 0.95})._replace(text=generate_memory(31, 54))
    irregular = _create_reference_case()._replace(text=generate_random_layers(2000, 200))
    steps = [
        ("d=5, new", small, {}),
        ("reference, new", _create_reference_case(), {}),
        ("reference, other fidelity", _create_reference_case(link={"fidelity": 0.95}), {}),
        ("reference, Z memory at fidelity 0.95", noisy_z, {}),
        ("reference, baseline plan", _create_reference_case(), BASELINE),
        ("2,000 qubits, 200,000 random gates", irregular, {}),
    ]
    with tempfile.TemporaryDirectory() as name:
        seconds = [compile_case(case, plan, Path(name))[1] for _, case, plan in steps]
    rows = [[step[0], f"{time_s:.2f}"] for step, time_s in zip(steps, seconds, strict=True)]
    print_table("Planning time, parsing included", ["configuration", "seconds"], rows)
    return max(seconds) <= 20


def run_scale(_: argparse.Namespace) -> bool:
    """Target: ten times the reference size on 1,000 QPUs in 5 minutes and 8 GiB."""
    network = {"qpu_count": 1000, "data_qubits": 25}
    compiled, seconds = compile_case(
        Case("d=99", generate_memory(99, 51), {"network": network}), {}
    )
    gibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
    print(f"{compiled.circuit.qubit_count} qubits: {seconds:.0f} s, {gibibytes:.1f} GiB")
    return seconds <= 300 and gibibytes <= 8


def main() -> None:
    runners = (
        run_ebits,
        run_reference,
        run_accuracy,
        run_families,
        run_random,
        run_speed,
        run_scale,
    )
    by_name = {runner.__name__.removeprefix("run_"): runner for runner in runners}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("benchmark", choices=by_name)
    parser.add_argument("circuits", nargs="*", help="further circuits for the ebits benchmark")
    parser.add_argument("--max-errors", type=int, default=200)
    parser.add_argument("--max-shots", type=int, default=500_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0, help="for the random benchmark")
    parser.add_argument("--case-count", type=int, default=40, help="for the random benchmark")
    options = parser.parse_args()
    compile_case(Case("warm-up", generate_memory(5, 5), {"network": {"qpu_count": 2}}), {})
    sys.exit(0 if by_name[options.benchmark](options) else 1)


if __name__ == "__main__":
    main()
