"""Memory and transversal-CNOT experiments on CSS codes that Stim does not generate, as text."""

import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple

_BICYCLE_LAYERS = {"X": (None, 1, 4, 3, 5, 0, 2), "Z": (3, 5, 0, 1, 2, 4, None)}
"""The neighbour that a check touches in each layer: Bravyi et al., arXiv:2308.07915."""
_BICYCLE_A = ((3, 0), (0, 1), (0, 2))
_BICYCLE_B = ((0, 3), (1, 0), (2, 0))
_HEXAGON_OFFSETS = ((1, 0), (0, 1), (1, -1), (-1, 0), (-1, 1), (0, -1))


class Check(NamedTuple):
    """A stabilizer that one ancilla measures.

    Attributes:
        qubits: the data qubit of each layer of gates, or None where the ancilla idles.
        color: 0, 1 or 2 in a color code.
    """

    basis: str
    position: tuple[int, int]
    qubits: list[int | None]
    color: int | None = None

    @property
    def support(self) -> list[int]:
        return [qubit for qubit in self.qubits if qubit is not None]


class CssCode(NamedTuple):
    """A code with its measurement schedule."""

    data_count: int
    checks: list[Check]


def build_bicycle_code(width: int = 6, height: int = 6) -> CssCode:
    """Return a bivariate bicycle code: [[72,12,6]] by default, [[144,12,12]] at `width` 12."""
    size, checks = width * height, []
    for basis, sign, terms in (
        ("X", 1, _BICYCLE_A + _BICYCLE_B),
        ("Z", -1, _BICYCLE_B + _BICYCLE_A),
    ):
        for x, y in itertools.product(range(width), range(height)):
            neighbours = [
                index // 3 * size + (x + sign * dx) % width * height + (y + sign * dy) % height
                for index, (dx, dy) in enumerate(terms)
            ]
            qubits = [None if i is None else neighbours[i] for i in _BICYCLE_LAYERS[basis]]
            checks.append(Check(basis, (x, y), qubits))
    return CssCode(2 * size, checks)


def build_surface_code(distance: int) -> CssCode:
    """Return the rotated surface code."""
    indices = {site: i for i, site in enumerate(itertools.product(range(distance), repeat=2))}
    checks = []
    for x, y in itertools.product(range(-1, distance), repeat=2):
        basis = "XZ"[(x + y) % 2]
        if 0 <= (x if basis == "X" else y) < distance - 1:
            middle = [(x + 1, y), (x, y + 1)][:: 1 if basis == "X" else -1]
            sites = [(x, y), *middle, (x + 1, y + 1)]
            checks.append(Check(basis, (x, y), [indices.get(site) for site in sites]))
    return CssCode(len(indices), checks)


def build_color_code(distance: int) -> CssCode:
    """Return the triangular color code of odd `distance` on a hexagonal lattice."""
    side = 3 * (distance - 1) // 2
    sites = [(x, y) for x in range(side + 1) for y in range(side + 1 - x)]
    indices = {site: i for i, site in enumerate((x, y) for x, y in sites if (x - y) % 3 != 1)}
    checks = [
        Check(basis, (x, y), [indices.get((x + dx, y + dy)) for dx, dy in _HEXAGON_OFFSETS], y % 3)
        for basis in "XZ"
        for x, y in sites
        if (x, y) not in indices
    ]
    for check in checks:  # All X checks precede all Z checks.
        index = len(check.qubits) if check.basis == "X" else 0
        check.qubits[index:index] = [None] * len(_HEXAGON_OFFSETS)
    return CssCode(len(indices), checks)


def _find_logical_operators(code: CssCode, basis: str) -> list[list[int]]:
    """Return the supports of independent logical operators of `basis`."""
    operators = [{qubit} for qubit in range(code.data_count)]
    for check in code.checks:  # Restrict the span to operators that commute with each check.
        if check.basis != basis:
            odd = [support for support in operators if len(support.intersection(check.support)) % 2]
            for support in reversed(odd):
                support ^= odd[0]
    stabilizers = [set(check.support) for check in code.checks if check.basis == basis]
    pivots: dict[int, set[int]] = {}
    for support in stabilizers + operators:
        while support and pivots.setdefault(max(support), support) is not support:
            support ^= pivots[max(support)]
    return [sorted(support) for support in operators if support]


class _Experiment:
    """The text of an experiment on blocks of one code. A block's ancillas follow its data."""

    def __init__(
        self, code: CssCode, block_count: int, basis: str, noise: float, erasure: float
    ) -> None:
        self._code, self._basis, self._noise, self._erasure = code, basis.upper(), noise, erasure
        self._starts = [i * (code.data_count + len(code.checks)) for i in range(block_count)]
        self._data = [start + qubit for start in self._starts for qubit in range(code.data_count)]
        self._checks = {
            start + code.data_count + index: (start, check)
            for start in self._starts
            for index, check in enumerate(code.checks)
        }
        # By ancilla, the records whose parity predicts its next result.
        self._predictions: dict[int, list[int]] = {a: [] for a in self._list_ancillas(self._basis)}
        self._lines: list[str] = []
        self._record_count = self._round_index = 0
        self._reset_qubits(self._basis, self._data)

    def _list_ancillas(self, basis: str) -> list[int]:
        return [ancilla for ancilla, (_, check) in self._checks.items() if check.basis == basis]

    def _add_line(self, name: str, targets: Iterable[object]) -> None:
        self._lines.append(" ".join([name, *map(str, targets)]))

    def _add_records(self, name: str, qubits: list[int]) -> dict[int, int]:
        self._add_line(name, qubits)
        self._record_count += len(qubits)
        return dict(zip(qubits, itertools.count(self._record_count - len(qubits))))

    def _add_parity(self, name: str, records: Iterable[int]) -> None:
        self._add_line(name, (f"rec[{record - self._record_count}]" for record in records))

    def _reset_qubits(self, basis: str, qubits: list[int]) -> None:
        self._add_line(f"R{basis}", qubits)
        self._add_line(f"{'Z' if basis == 'X' else 'X'}_ERROR({self._noise})", qubits)

    def _add_gate_layer(self, targets: list[int]) -> None:
        self._add_line("CX", targets)
        self._add_line(f"DEPOLARIZE2({self._noise})", targets)
        if self._erasure:
            for record in self._add_records(f"HERALDED_ERASE({self._erasure})", targets).values():
                self._add_parity("DETECTOR", [record])
        self._add_line("TICK", [])

    def _add_detector(self, ancilla: int, records: list[int]) -> None:
        _, check = self._checks[ancilla]
        coordinates: tuple[int, ...] = (*check.position, self._round_index)
        if check.color is not None:  # Chromobius reads basis and color from a fourth coordinate.
            coordinates += (check.color + 3 * (check.basis == "Z"),)
        self._add_parity(f"DETECTOR{coordinates}", records + self._predictions[ancilla])

    def add_round(self) -> None:
        for basis in "XZ":
            self._reset_qubits(basis, self._list_ancillas(basis))
        for layer in range(len(self._code.checks[0].qubits)):
            targets: list[int] = []
            for ancilla, (start, check) in self._checks.items():
                if (qubit := check.qubits[layer]) is not None:
                    targets += (ancilla, start + qubit)[:: 1 if check.basis == "X" else -1]
            self._add_gate_layer(targets)
        for basis in "XZ":
            records = self._add_records(f"M{basis}({self._noise})", self._list_ancillas(basis))
            for ancilla, record in records.items():
                if ancilla in self._predictions:
                    self._add_detector(ancilla, [record])
                self._predictions[ancilla] = [record]
        self._round_index += 1

    def add_transversal_cnots(self, block_pairs: Sequence[tuple[int, int]]) -> None:
        starts = [(self._starts[control], self._starts[target]) for control, target in block_pairs]
        qubits = range(self._code.data_count)
        self._add_gate_layer([start + q for pair in starts for q in qubits for start in pair])
        for pair in starts:
            for ancilla, check in enumerate(self._code.checks, self._code.data_count):
                changed, other = pair[:: 1 if check.basis == "X" else -1]
                self._predictions[changed + ancilla] += self._predictions[other + ancilla]

    def finish_text(self) -> str:
        records = self._add_records(f"M{self._basis}({self._noise})", self._data)
        for ancilla in self._list_ancillas(self._basis):
            start, check = self._checks[ancilla]
            self._add_detector(ancilla, [records[start + qubit] for qubit in check.support])
        operators = _find_logical_operators(self._code, self._basis)
        for index, (start, support) in enumerate(itertools.product(self._starts, operators)):
            self._add_parity(f"OBSERVABLE_INCLUDE({index})", (records[start + q] for q in support))
        return "\n".join([*self._lines, ""])


def generate_code_memory(
    code: CssCode, rounds: int, noise: float, *, basis: str = "Z", erasure: float = 0.0
) -> str:
    """Return a memory experiment with the detectors of both bases and every logical of `basis`.

    Args:
        noise: the error probability of each two-qubit gate, reset and measurement.
        erasure: the probability of a heralded erasure of each operand of a two-qubit gate.
    """
    experiment = _Experiment(code, 1, basis, noise, erasure)
    for _ in range(rounds):
        experiment.add_round()
    return experiment.finish_text()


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
    block_count = 1 + max(max(pair) for layer in layers for pair in layer)
    experiment = _Experiment(code, block_count, basis, noise, erasure)
    for layer in [*layers, []]:
        for _ in range(rounds):
            experiment.add_round()
        if layer:
            experiment.add_transversal_cnots(layer)
    return experiment.finish_text()
