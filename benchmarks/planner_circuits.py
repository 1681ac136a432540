"""The circuits of the planner's benchmarks."""

import itertools
import random

from qpunet.circuit.generators import generate_circuit_text


def generate_memory(distance: int, rounds: int, basis: str = "z") -> str:
    return generate_circuit_text(f"surface_code:rotated_memory_{basis}", distance, rounds, 0.001)


def generate_random_layers(qubit_count: int, layer_count: int) -> str:
    """Return layers of H on half of the qubits and CX on a random matching, without detectors."""
    rng, lines = random.Random(0), []
    for _ in range(layer_count):
        halves, pairs = (
            " ".join(map(str, rng.sample(range(qubit_count), count)))
            for count in (qubit_count // 2, qubit_count)
        )
        lines += [f"H {halves}", f"CX {pairs}", f"DEPOLARIZE2(0.001) {pairs}"]
    return "\n".join([*lines, f"M {' '.join(map(str, range(qubit_count)))}", ""])


def generate_toric_memory(size: int, uses_products: bool) -> str:
    """Return a Z memory on a torus, with ancillas or with Pauli product measurements."""
    count = 2 * size * size

    def edge(x: int, y: int, direction: int) -> int:
        return 2 * (x % size * size + y % size) + direction

    sites = list(itertools.product(range(size), repeat=2))
    checks = [
        ("Z", [edge(x, y, 0), edge(x, y, 1), edge(x + 1, y, 1), edge(x, y + 1, 0)])
        for x, y in sites
    ] + [
        ("X", [edge(x, y - 1, 1), edge(x - 1, y, 0), edge(x, y, 0), edge(x, y, 1)])
        for x, y in sites
    ]
    data = " ".join(map(str, range(count)))
    if uses_products:
        products = " ".join("*".join(f"{pauli}{q}" for q in qubits) for pauli, qubits in checks)
        cycle = [f"DEPOLARIZE1(0.004) {data}", f"MPP(0.004) {products}"]
    else:
        ancillas = " ".join(map(str, range(count, 2 * count)))
        cycle = [f"RX {ancillas}"]
        for step, pauli in itertools.product(range(4), "ZX"):
            rows = [(count + i, q[step]) for i, (kind, q) in enumerate(checks) if kind == pauli]
            targets = " ".join(f"{ancilla} {qubit}" for ancilla, qubit in rows)
            cycle += [f"C{pauli} {targets}", f"DEPOLARIZE2(0.001) {targets}"]
        cycle.append(f"MX(0.001) {ancillas}")
    lines = [f"R {data}", *cycle, *(f"DETECTOR rec[{i - count}]" for i in range(len(sites)))]
    lines += [f"REPEAT {size - 1} {{", *cycle]
    lines += [f"DETECTOR rec[{i - count}] rec[{i - 2 * count}]" for i in range(count)]
    lines += ["}", f"M {data}"]
    for index, (_, qubits) in enumerate(checks[: len(sites)]):
        records = " ".join(f"rec[{qubit - count}]" for qubit in qubits)
        lines.append(f"DETECTOR {records} rec[{index - 2 * count}]")
    records = " ".join(f"rec[{edge(x, 0, 0) - count}]" for x in range(size))
    return "\n".join([*lines, f"OBSERVABLE_INCLUDE(0) {records}", ""])


def generate_lattice_surgery(distance: int, rounds: int, basis: str, noise: float) -> str:
    """Return two rotated patches that are merged and split, with `rounds` of `MPP` in each phase.

    The merge measures the product of their logical X. The observables are those of `basis`.
    """
    cells = list(itertools.product(range(2 * distance + 1), range(distance)))
    seam = [x * distance + y for x, y in cells if x == distance]
    patches = [x * distance + y for x, y in cells if x != distance]

    def list_checks(left: int, right: int) -> dict[tuple[int, int], tuple[str, list[int]]]:
        checks = {}
        for x, y in itertools.product(range(left - 1, right), range(-1, distance)):
            pauli = "XZ"[(x + y) % 2]
            columns = [column for column in (x, x + 1) if left <= column < right]
            rows = [row for row in (y, y + 1) if 0 <= row < distance]
            if len(columns if pauli == "X" else rows) == 2:
                checks[x, y] = pauli, [c * distance + r for c in columns for r in rows]
        return checks

    lines, record_count = [], 0

    def measure(name: str, targets: list[str]) -> range:
        nonlocal record_count
        lines.append(f"{name}({noise}) {' '.join(targets)}")
        record_count += len(targets)
        return range(record_count - len(targets), record_count)

    def declare(name: str, records: list[int]) -> None:
        lines.append(f"{name} {' '.join(f'rec[{r - record_count}]' for r in records)}")

    split = list_checks(0, distance) | list_checks(distance + 1, 2 * distance + 1)
    merged = list_checks(0, 2 * distance + 1)
    lines += [f"R{basis} {' '.join(map(str, patches))}", f"R {' '.join(map(str, seam))}"]
    previous: dict[tuple[int, int], list[int]] = {
        key: [] for key, (pauli, _) in split.items() if pauli == basis
    }
    results: dict[int, int] = {}
    for phase, checks in enumerate((split, merged, split)):
        if phase == 2:
            results |= zip(seam, measure("M", list(map(str, seam))), strict=True)
            for key in split:
                previous[key] += [results[qubit] for qubit in merged[key][1] if qubit in seam]
        for _ in range(rounds):
            qubits = patches + seam * (checks is merged)
            lines.append(f"DEPOLARIZE1({noise}) {' '.join(map(str, qubits))}")
            products = ["*".join(f"{p}{q}" for q in support) for p, support in checks.values()]
            for key, record in zip(checks, measure("MPP", products), strict=True):
                if key in previous:
                    declare("DETECTOR", [record, *previous[key]])
                previous[key] = [record]
    results |= zip(patches, measure(f"M{basis}", list(map(str, patches))), strict=True)
    for key, (pauli, support) in split.items():
        if pauli == basis:
            declare("DETECTOR", [*previous[key], *(results[qubit] for qubit in support)])
    if basis == "Z":
        declare("OBSERVABLE_INCLUDE(0)", [results[x * distance] for x, y in cells if not y])
    else:
        for index, column in enumerate((0, 2 * distance)):
            records = [results[column * distance + y] for y in range(distance)]
            declare(f"OBSERVABLE_INCLUDE({index})", records)
    return "\n".join([*lines, ""])
