"""Memory, transversal-CNOT and lattice-surgery experiments on CSS codes, as Stim text."""

import functools
import itertools
from collections.abc import Sequence

from qpunet.simulation.circuit.css_codes import (
    Check,
    CssCode,
    build_bicycle_code,
    build_color_code,
    build_surface_code,
    build_toric_code,
    find_logical_operators,
    list_patch_checks,
)
from qpunet.simulation.circuit.experiment_text import ExperimentText

__all__ = [
    "Check",
    "CssCode",
    "build_bicycle_code",
    "build_color_code",
    "build_surface_code",
    "build_toric_code",
    "generate_code_memory",
    "generate_lattice_surgery",
    "generate_transversal_circuit",
    "generate_transversal_cnot",
]


class _Experiment(ExperimentText):
    """An experiment on blocks of one code. A block's ancillas follow its data.

    Attributes:
        checks: by ancilla, the checks that a round measures, on the experiment's qubit indices.
        predictions: by ancilla, the records whose parity predicts its next result.
    """

    def __init__(self, code: CssCode, block_count: int, noise: float, erasure: float = 0) -> None:
        super().__init__(noise)
        self._code, self._erasure = code, erasure
        self.starts = [i * (code.data_count + len(code.checks)) for i in range(block_count)]
        self.checks = {
            start + ancilla: check._replace(
                position=self._shift_position(block, check.position),
                qubits=[None if qubit is None else start + qubit for qubit in check.qubits],
            )
            for block, start in enumerate(self.starts)
            for ancilla, check in enumerate(code.checks, code.data_count)
        }
        self.predictions: dict[int, list[int]] = {}
        for block, start in enumerate(self.starts if code.positions else []):
            positions = (*code.positions, *(check.position for check in code.checks))
            for qubit, position in enumerate(positions, start):
                self.add_line(f"QUBIT_COORDS{self._shift_position(block, position)}", [qubit])

    @functools.cached_property
    def _block_width(self) -> int:
        return 4 + max(check.position[0] for check in self._code.checks)

    def _shift_position(self, block: int, position: tuple[int, int]) -> tuple[int, int]:
        return position[0] + block * self._block_width, position[1]

    def _list_ancillas(self, basis: str) -> list[int]:
        return [ancilla for ancilla, check in self.checks.items() if check.basis == basis]

    def _add_gate_layer(self, targets: list[int]) -> None:
        self.add_line("CX", targets)
        self.add_noise("DEPOLARIZE2", targets)
        if self._erasure:
            for record in self.add_records(f"HERALDED_ERASE({self._erasure})", targets):
                self.add_detector((), [record])
        self.add_line("TICK")

    def _compare_check(self, ancilla: int, records: list[int]) -> None:
        check = self.checks[ancilla]
        coordinates = [*check.position, 0]
        if check.color is not None:  # Chromobius reads basis and color from a fourth coordinate.
            coordinates.append(check.color + 3 * (check.basis == "Z"))
        self.add_detector(coordinates, records + self.predictions[ancilla])

    def measure_qubits(self, basis: str, qubits: Sequence[int]) -> dict[int, int]:
        """Return the record of each of `qubits`."""
        return dict(zip(qubits, self.add_measurements(basis, qubits), strict=True))

    def prepare_data(self, basis: str, qubits: list[int]) -> None:
        self.add_resets(basis, qubits)
        self.predictions |= {ancilla: [] for ancilla in self._list_ancillas(basis)}

    def add_round(self) -> None:
        for basis in "XZ":
            self.add_resets(basis, self._list_ancillas(basis))
        for layer in range(len(self._code.checks[0].qubits)):
            targets: list[int] = []
            for ancilla, check in self.checks.items():
                if (qubit := check.qubits[layer]) is not None:
                    targets += (ancilla, qubit)[:: 1 if check.basis == "X" else -1]
            self._add_gate_layer(targets)
        for basis in "XZ":
            for ancilla, record in self.measure_qubits(basis, self._list_ancillas(basis)).items():
                if ancilla in self.predictions:
                    self._compare_check(ancilla, [record])
                self.predictions[ancilla] = [record]
        self.add_line("SHIFT_COORDS(0, 0, 1)")

    def _add_next_round(self) -> None:
        self.add_line("TICK")
        self.add_round()

    def repeat_round(self, count: int) -> None:
        """Add `count` more rounds with the checks of the last one."""
        self.add_block(count, self._add_next_round)

    def add_transversal_cnots(self, block_pairs: Sequence[tuple[int, int]]) -> None:
        starts = [(self.starts[control], self.starts[target]) for control, target in block_pairs]
        qubits = range(self._code.data_count)
        self.add_line("TICK")
        self._add_gate_layer([start + q for pair in starts for q in qubits for start in pair])
        for pair in starts:
            for ancilla, check in enumerate(self._code.checks, self._code.data_count):
                changed, other = pair[:: 1 if check.basis == "X" else -1]
                self.predictions[changed + ancilla] += self.predictions[other + ancilla]

    def finish_text(self, basis: str, qubits: list[int], observables: list[list[int]]) -> str:
        """Measure the data `qubits`. Each of `observables` is a subset of them."""
        records = self.measure_qubits(basis, qubits)
        for ancilla in self._list_ancillas(basis):
            self._compare_check(ancilla, [records[qubit] for qubit in self.checks[ancilla].support])
        for index, support in enumerate(observables):
            self.add_to_observable(index, (records[qubit] for qubit in support))
        return self.format_text()


def generate_code_memory(
    code: CssCode, rounds: int, noise: float, *, basis: str = "Z", erasure: float = 0.0
) -> str:
    """Return a memory experiment with the detectors of both bases and every logical of `basis`.

    Args:
        noise: the error probability of each two-qubit gate, reset and measurement.
        erasure: the probability of a heralded erasure of each operand of a two-qubit gate.
    """
    return generate_transversal_circuit(code, [], rounds, noise, basis=basis, erasure=erasure)


def generate_transversal_cnot(
    code: CssCode, rounds: int, noise: float, *, basis: str = "Z", erasure: float = 0.0
) -> str:
    """Like `generate_code_memory`, for two blocks with `rounds` on each side of a CNOT."""
    return generate_transversal_circuit(
        code, [[(0, 1)]], rounds, noise, basis=basis, erasure=erasure
    )


def generate_transversal_circuit(
    code: CssCode,
    layers: Sequence[Sequence[tuple[int, int]]],
    rounds: int,
    noise: float,
    *,
    basis: str = "Z",
    erasure: float = 0.0,
) -> str:
    """Like `generate_code_memory`, with `rounds` before and after each layer of CNOTs.

    Args:
        layers: the control block and the target block of each CNOT of each layer.
    """
    block_count = 1 + max((max(pair) for layer in layers for pair in layer), default=0)
    experiment, basis = _Experiment(code, block_count, noise, erasure), basis.upper()
    data = [start + qubit for start in experiment.starts for qubit in range(code.data_count)]
    experiment.prepare_data(basis, data)
    for layer in [*layers, []]:
        experiment.add_round()
        experiment.repeat_round(rounds - 1)
        if layer:
            experiment.add_transversal_cnots(layer)
    operators = itertools.product(experiment.starts, find_logical_operators(code, basis))
    observables = [[start + qubit for qubit in support] for start, support in operators]
    return experiment.finish_text(basis, data, observables)


def generate_lattice_surgery(distance: int, rounds: int, noise: float, *, basis: str) -> str:
    """Return two rotated patches with `rounds` before, during and after a merge.

    The merge measures the product of their logical X across one column of seam qubits. In basis X
    the observables are both logical X and the merge's result. In basis Z the one observable is the
    product of both logical Z.
    """
    code = build_surface_code(distance, 2 * distance + 1)
    seam = range(distance**2, distance**2 + distance)
    data = [qubit for qubit in range(code.data_count) if qubit not in seam]
    experiment = _Experiment(code, 1, noise)
    merged = experiment.checks
    ancillas = {check.position: ancilla for ancilla, check in merged.items()}
    experiment.checks = split = {
        ancillas[check.position]: check
        for columns in (range(distance), range(distance + 1, 2 * distance + 1))
        for check in list_patch_checks(columns, distance)
    }
    experiment.prepare_data(basis, data)
    experiment.add_round()
    experiment.repeat_round(rounds - 1)

    experiment.add_line("TICK")
    experiment.add_resets("Z", seam)
    experiment.checks = merged
    experiment.add_round()
    if basis == "X":
        new_ancillas = sorted(merged.keys() - split.keys())
        experiment.add_to_observable(2, (experiment.predictions[a][0] for a in new_ancillas))
    experiment.repeat_round(rounds - 1)
    seam_records = experiment.measure_qubits("Z", seam)
    if basis == "Z":
        experiment.add_to_observable(0, [seam_records[seam[0]]])
    for ancilla in split:
        support = merged[ancilla].support
        experiment.predictions[ancilla] += [seam_records[q] for q in support if q in seam]

    experiment.add_line("TICK")
    experiment.checks = split
    experiment.add_round()
    experiment.repeat_round(rounds - 1)
    observables = [data[:distance], data[-distance:]] if basis == "X" else [data[::distance]]
    return experiment.finish_text(basis, data, observables)
