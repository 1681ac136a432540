"""CSS codes that Stim does not generate, with the schedules that measure their checks."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

Position = tuple[int, int]

_BICYCLE_LAYERS = {"X": (None, 1, 4, 3, 5, 0, 2), "Z": (3, 5, 0, 1, 2, 4, None)}
"""The neighbour that a check touches in each layer: Bravyi et al., arXiv:2308.07915."""
BICYCLE_CODES = {
    6: (6, 6, ((3, 0), (0, 1), (0, 2)), ((0, 3), (1, 0), (2, 0))),
    10: (15, 3, ((9, 0), (0, 1), (0, 2)), ((0, 0), (2, 0), (7, 0))),
    12: (12, 6, ((3, 0), (0, 1), (0, 2)), ((0, 3), (1, 0), (2, 0))),
    18: (12, 12, ((3, 0), (0, 2), (0, 7)), ((0, 3), (1, 0), (2, 0))),
    24: (30, 6, ((9, 0), (0, 1), (0, 2)), ((0, 3), (25, 0), (26, 0))),
    34: (21, 18, ((3, 0), (0, 10), (0, 17)), ((0, 5), (3, 0), (19, 0))),
}
"""That paper's codes by distance: the torus, and the exponents of x and y in A and in B."""
_HEXAGON_OFFSETS = ((1, 0), (0, 1), (1, -1), (-1, 0), (-1, 1), (0, -1))


class Check(NamedTuple):
    """A stabilizer that one ancilla measures.

    Attributes:
        qubits: the data qubit of each layer of gates, or None where the ancilla idles.
        color: 0, 1 or 2 in a color code.
    """

    basis: str
    position: Position
    qubits: list[int | None]
    color: int | None = None

    @property
    def support(self) -> list[int]:
        return [qubit for qubit in self.qubits if qubit is not None]


class CssCode(NamedTuple):
    """A code with its measurement schedule.

    Attributes:
        positions: of the data qubits, in the plane of the checks' positions.
        logical_operators: the supports by basis, where they are known without a search.
    """

    data_count: int
    checks: list[Check]
    positions: Sequence[Position] = ()
    logical_operators: dict[str, list[list[int]]] | None = None


def build_bicycle_code(distance: int = 6) -> CssCode:
    """Return the bivariate bicycle code of a `distance` in `BICYCLE_CODES`."""
    width, height, a_terms, b_terms = BICYCLE_CODES[distance]
    cells, checks = list(itertools.product(range(width), range(height))), []
    for basis, sign, terms in (("X", 1, a_terms + b_terms), ("Z", -1, b_terms + a_terms)):
        for x, y in cells:
            neighbours = [
                index // 3 * len(cells) + (x + sign * i) % width * height + (y + sign * j) % height
                for index, (i, j) in enumerate(terms)
            ]
            qubits = [None if i is None else neighbours[i] for i in _BICYCLE_LAYERS[basis]]
            checks.append(Check(basis, (2 * x + (basis == "X"), 2 * y + (basis == "Z")), qubits))
    positions = [(2 * x + side, 2 * y + side) for side in (0, 1) for x, y in cells]
    return CssCode(len(positions), checks, positions)


def build_toric_code(distance: int) -> CssCode:
    """Return the unrotated toric code, with two data qubits in each cell."""
    edges = {
        "Z": [(0, 0, 0), (0, 0, 1), (1, 0, 1), (0, 1, 0)],
        "X": [(0, -1, 1), (-1, 0, 0), (0, 0, 0), (0, 0, 1)],
    }

    def get_qubit(x: int, y: int, is_vertical: int) -> int:
        return 2 * (x % distance * distance + y % distance) + is_vertical

    span = range(distance)
    cells = list(itertools.product(span, repeat=2))
    checks = [
        Check(
            basis,
            (2 * x + (basis == "Z"), 2 * y + (basis == "Z")),
            [get_qubit(x + dx, y + dy, is_vertical) for dx, dy, is_vertical in edges[basis]],
        )
        for basis in edges
        for x, y in cells
    ]
    positions = [(2 * x + 1 - side, 2 * y + side) for x, y in cells for side in (0, 1)]
    operators = {
        basis: [[get_qubit(i, 0, side) for i in span], [get_qubit(0, i, 1 - side) for i in span]]
        for side, basis in enumerate("ZX")
    }
    return CssCode(len(positions), checks, positions, operators)


def list_patch_checks(columns: range, height: int) -> list[Check]:
    """Return the checks of a rotated surface code whose qubit (x, y) is x * `height` + y."""
    checks = []
    for x, y in itertools.product(range(columns.start - 1, columns.stop), range(-1, height)):
        basis = "XZ"[(x + y) % 2]
        if x in columns[:-1] if basis == "X" else 0 <= y < height - 1:
            middle = [(x + 1, y), (x, y + 1)][:: 1 if basis == "X" else -1]
            qubits = [
                column * height + row if column in columns and 0 <= row < height else None
                for column, row in ((x, y), *middle, (x + 1, y + 1))
            ]
            checks.append(Check(basis, (2 * x + 2, 2 * y + 2), qubits))
    return checks


def build_surface_code(distance: int, width: int | None = None) -> CssCode:
    """Return the rotated surface code. Its logical Z spans `width` columns, or `distance`."""
    columns, rows = range(width or distance), range(distance)
    positions = [(2 * x + 1, 2 * y + 1) for x in columns for y in rows]
    operators = {"X": [list(rows)], "Z": [[x * distance for x in columns]]}
    return CssCode(len(positions), list_patch_checks(columns, distance), positions, operators)


def build_color_code(distance: int) -> CssCode:
    """Return the triangular color code of odd `distance` on a hexagonal lattice."""
    side = 3 * (distance - 1) // 2
    sites = [(x, y) for x in range(side + 1) for y in range(side + 1 - x)]
    indices = {site: i for i, site in enumerate((x, y) for x, y in sites if (x - y) % 3 != 1)}
    checks = []
    for basis, (x, y) in itertools.product("XZ", sites):
        if (x, y) not in indices:
            qubits = [indices.get((x + dx, y + dy)) for dx, dy in _HEXAGON_OFFSETS]
            idle = [None] * len(qubits)  # All X checks precede all Z checks.
            layers = [*qubits, *idle] if basis == "X" else [*idle, *qubits]
            checks.append(Check(basis, (4 * x + 2 * y + (basis == "Z"), 4 * y), layers, y % 3))
    positions = [(4 * x + 2 * y, 4 * y) for x, y in indices]
    edge = [index for (_, y), index in indices.items() if y == 0]
    return CssCode(len(indices), checks, positions, {"X": [edge], "Z": [edge]})


def find_logical_operators(code: CssCode, basis: str) -> list[list[int]]:
    """Return the supports of independent logical operators of `basis`."""
    if code.logical_operators:
        return code.logical_operators[basis]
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
