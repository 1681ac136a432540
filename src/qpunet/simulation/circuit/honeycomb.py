"""A memory experiment in the CSS honeycomb (Floquet) code on a torus, as Stim text.

Hexagons are the points of a three-coloured triangular lattice, and qubits are its triangles. Two
adjacent qubits form an edge. Its colour is that of the hexagons at its ends. Step t measures the
edges of colour t mod 3: in X if t is even, and otherwise in Z. Both memories have these steps, so
that they get one plan.
"""

import itertools
from collections import defaultdict

from qpunet.simulation.circuit.experiment_text import ExperimentText

_Point = tuple[int, int]


def _get_color(point: _Point) -> int:
    return (point[0] - point[1]) % 3


class _HoneycombMemory(ExperimentText):
    """The torus has `distance` rows of 3 * `distance` points, and a shift between its end rows."""

    def __init__(self, distance: int, basis: str, noise: float) -> None:
        super().__init__(noise)
        self._basis, self._step = basis, 0
        self._hexagons: dict[_Point, list[int]] = defaultdict(list)
        # By colour, and then by the two hexagons that it borders: the qubits of each edge.
        self._edges: list[dict[frozenset[_Point], list[int]]] = [{}, {}, {}]
        self._cycles: list[set[int]] = [set(), set()]
        cells = itertools.product(range(3 * distance), range(distance), (0, 1))
        for qubit, (x, y, corner) in enumerate(cells):
            self.add_line(f"QUBIT_COORDS{2 * x + y + 1 + corner, 3 * y + 1 + corner}", [qubit])
            points = [
                ((i - j // distance * distance) % (3 * distance), j % distance)
                for i, j in ((x + 1, y), (x, y + 1), (x + corner, y + corner))
            ]
            for point in points:
                self._hexagons[point].append(qubit)
                edges = self._edges[_get_color(point)]
                edges.setdefault(frozenset(points) - {point}, []).append(qubit)
            for cycle, coordinate in zip(self._cycles, (x, y), strict=True):
                if coordinate % distance == 0:
                    cycle.add(qubit)
        self._qubits = range(6 * distance**2)
        # Each logical operator lies on a cycle, and commutes with the next step in the other basis.
        color = 2 if basis == "X" else 0  # Of the step before the first one in `basis`.
        self._operators = [
            {q for edge in self._edges[color].values() if cycle.issuperset(edge) for q in edge}
            for cycle in self._cycles
        ]
        # By basis and hexagon: the records whose parity is that stabilizer, while it is one.
        # Preparation and readout use two colours, as the bulk does, so that faults stay matchable.
        self._predictions: dict[tuple[str, _Point], list[int]] = {
            (basis, point): [] for point in self._hexagons if _get_color(point) != color
        }
        self.add_resets(basis, self._qubits)

    def _compare_hexagon(self, basis: str, point: _Point, records: list[int]) -> None:
        if (prediction := self._predictions.get((basis, point))) is not None:
            self.add_detector((2 * point[0] + point[1], 3 * point[1], 0), records + prediction)
        self._predictions[basis, point] = records

    def _add_step(self) -> None:
        basis, color = "XZ"[self._step % 2], self._step % 3
        self._step += 1
        pairs = [f"{first} {second}" for first, second in self._edges[color].values()]
        self.add_line("TICK")
        self.add_noise("DEPOLARIZE2", pairs)
        results = list(
            zip(self._edges[color].items(), self.add_measurements(basis * 2, pairs), strict=True)
        )
        parities = defaultdict(list)
        for (points, _), record in results:
            for point in points:
                parities[point].append(record)
        for point in self._hexagons:
            if point in parities:
                self._compare_hexagon(basis, point, parities[point])
            else:
                self._predictions.pop(("XZ"[self._step % 2], point), None)
        for index, cycle in enumerate(self._cycles if basis == self._basis else []):
            on_cycle = {record: edge for (_, edge), record in results if cycle.issuperset(edge)}
            self.add_to_observable(index, on_cycle)
            self._operators[index] ^= set(itertools.chain(*on_cycle.values()))
        self.add_line("SHIFT_COORDS(0, 0, 1)")

    def add_rounds(self, count: int) -> None:
        for _ in range(3 * count):
            self._add_step()

    def finish_text(self) -> str:
        self.add_line("TICK")
        records = self.add_measurements(self._basis, self._qubits)
        for point, qubits in self._hexagons.items():
            if "XZ"[self._step % 2] == self._basis or _get_color(point) != 0:
                self._compare_hexagon(self._basis, point, [records[qubit] for qubit in qubits])
        for index, support in enumerate(self._operators):
            self.add_to_observable(index, (records[qubit] for qubit in sorted(support)))
        return self.format_text()


def generate_honeycomb_memory(distance: int, rounds: int, noise: float, *, basis: str) -> str:
    """Return a memory of two logical qubits in 6 * `distance`**2 qubits. A round has three steps.

    Args:
        noise: the error probability of each reset and result, and the strength of the
            depolarization before each pair measurement.
    """
    memory = _HoneycombMemory(distance, basis, noise)
    period_count = max(rounds // 2 - 1, 0)
    memory.add_rounds(rounds - 2 * period_count)
    memory.add_block(period_count, lambda: memory.add_rounds(2))
    return memory.finish_text()
