"""The circuits of the planner's benchmarks."""

import itertools
import random
from collections.abc import Iterable, Sequence

import stim

from qpunet.simulation.circuit.codes import build_surface_code, generate_transversal_circuit
from qpunet.simulation.circuit.generators import generate_circuit_text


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


def shuffle_qubits(text: str, seed: int, *, with_cz: bool = False) -> str:
    """Return a memory circuit flattened, without coordinates, and with shuffled qubit indices.

    Targets are in ascending order, except those of measurements.

    Args:
        with_cz: whether each CX becomes a CZ between two noiseless H.
    """
    circuit, lines = stim.Circuit(text).flattened(), []
    labels = random.Random(seed).sample(range(circuit.num_qubits), circuit.num_qubits)
    for item in circuit:
        arguments = [] if item.name == "DETECTOR" else item.gate_args_copy()
        targets = item.targets_copy()
        if targets and targets[0].is_qubit_target:
            groups = [[labels[target.value] for target in group] for group in item.target_groups()]
            targets = list(itertools.chain(*(groups if item.num_measurements else sorted(groups))))
        if with_cz and item.name == "CX":
            hadamards = stim.CircuitInstruction("H", targets[1::2])
            lines += [hadamards, stim.CircuitInstruction("CZ", targets), hadamards]
        elif item.name != "QUBIT_COORDS":
            lines.append(stim.CircuitInstruction(item.name, targets, arguments))
    return "".join(f"{line}\n" for line in lines)


def generate_phased_patches(
    distance: int, qpu_count: int, phase_lengths: list[int], seed: int, basis: str = "Z"
) -> tuple[str, int]:
    """Return transversal CNOTs between surface code patches, with new partners in each phase.

    Also returns the pairs of a plan that keeps partners on one QPU: between phases it moves the
    data qubits of one patch of each QPU whose patches get other partners.
    """
    rng, patches = random.Random(seed), list(range(2 * qpu_count))
    layers, matchings = [], []
    for length in phase_lengths:
        pairs = list(zip(patches[::2], patches[1::2], strict=True))
        matchings.append(set(map(frozenset, pairs)))
        layers += [[pair[:: 1 - index % 2 * 2] for pair in pairs] for index in range(length)]
        while frozenset(patches[:2]) in matchings[-1]:
            rng.shuffle(patches)
    move_count = sum(len(old - new) for old, new in itertools.pairwise(matchings))
    text = generate_transversal_circuit(build_surface_code(distance), layers, 1, 0.001, basis=basis)
    return text, move_count * distance**2


class _CircuitText:
    """Stim text whose measurements fail with probability `noise`."""

    def __init__(self, noise: float) -> None:
        self.lines: list[str] = []
        self._noise, self._record_count = noise, 0

    def add_line(self, name: str, targets: Iterable[object]) -> None:
        self.lines.append(f"{name} {' '.join(map(str, targets))}\n")

    def add_measurements(self, name: str, targets: Sequence[object]) -> range:
        self.add_line(f"{name}({self._noise})", targets)
        self._record_count += len(targets)
        return range(self._record_count - len(targets), self._record_count)

    def add_parity(self, name: str, records: Iterable[int]) -> None:
        self.add_line(name, (f"rec[{record - self._record_count}]" for record in records))


def generate_lattice_surgery(distance: int, rounds: int, basis: str, noise: float) -> str:
    """Return two rotated patches that are merged and split, with `rounds` of `MPP` in each phase.

    The merge measures the product of their logical X. The observables are those of `basis`, and in
    basis X also the merge's result.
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

    text = _CircuitText(noise)
    split = list_checks(0, distance) | list_checks(distance + 1, 2 * distance + 1)
    merged = list_checks(0, 2 * distance + 1)
    text.add_line(f"R{basis}", patches)
    text.add_line("R", seam)
    previous: dict[tuple[int, int], list[int]] = {
        key: [] for key, (pauli, _) in split.items() if pauli == basis
    }
    results: dict[int, int] = {}
    for phase, checks in enumerate((split, merged, split)):
        if phase == 2:
            results |= zip(seam, text.add_measurements("M", seam), strict=True)
            for key in split:
                previous[key] += [results[qubit] for qubit in merged[key][1] if qubit in seam]
        for _ in range(rounds):
            qubits = patches + seam * (checks is merged)
            text.add_line(f"DEPOLARIZE1({noise})", qubits)
            products = ["*".join(f"{p}{q}" for q in support) for p, support in checks.values()]
            for key, record in zip(checks, text.add_measurements("MPP", products), strict=True):
                if key in previous:
                    text.add_parity("DETECTOR", [record, *previous[key]])
                elif checks is merged and basis == "X":
                    text.add_parity("OBSERVABLE_INCLUDE(2)", [record])
                previous[key] = [record]
    results |= zip(patches, text.add_measurements(f"M{basis}", patches), strict=True)
    for key, (pauli, support) in split.items():
        if pauli == basis:
            text.add_parity("DETECTOR", [*previous[key], *(results[qubit] for qubit in support)])
    if basis == "Z":
        text.add_parity("OBSERVABLE_INCLUDE(0)", [results[x * distance] for x, y in cells if not y])
    else:
        for index, column in enumerate((0, 2 * distance)):
            records = [results[column * distance + y] for y in range(distance)]
            text.add_parity(f"OBSERVABLE_INCLUDE({index})", records)
    return "".join(text.lines)


def generate_seam_memory(basis: str, distance: int, rounds: int, noise: float) -> str:
    """Return a memory whose CX gates across the middle are teleported through raw pairs."""
    text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", distance, rounds, noise)
    circuit, lines, records, record_count = stim.Circuit(text).flattened(), [], [], 0
    is_left = {q: x <= distance for q, (x, _) in circuit.get_final_qubit_coordinates().items()}
    for item in circuit:
        targets = item.targets_copy()
        if item.name in ("DETECTOR", "OBSERVABLE_INCLUDE"):
            targets = [stim.target_rec(records[target.value] - record_count) for target in targets]
        elif item.name == "CX":
            gates, targets, a = item.target_groups(), [], circuit.num_qubits
            for control, target in ((x.value, y.value) for x, y in gates):
                if is_left[control] == is_left[target]:
                    targets += [control, target]
                    continue
                # Each half of the pair has a qubit on its own side.
                own, other = (a, a + 1) if is_left[control] else (a + 1, a)
                lines += [f"RX {own}", f"R {other}", f"CX[bell_pair] {own} {other}"]
                lines += [f"CX {control} {own} {other} {target}", f"M {own}", f"MX {other}"]
                lines += [f"CX rec[-2] {target}", f"CZ rec[-1] {control}"]
                a, record_count = a + 2, record_count + 2
        records += range(record_count, record_count := record_count + item.num_measurements)
        lines.append(stim.CircuitInstruction(item.name, targets, item.gate_args_copy()))
    return "".join(f"{line}\n" for line in lines)
