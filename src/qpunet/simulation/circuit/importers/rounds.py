"""Orders an imported circuit's records by classical bit, and those of a loop round by round."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from qpunet.simulation.circuit.importers.errors import LocatedError, Location

_AMBIGUOUS_ROUNDS_PROBLEM = (
    "overwrites a classical bit, and the circuit does not show which bits share its rounds; write "
    "each loop with `for` or as a CircuitOperation, or give each result its own bit or key"
)


@dataclass(slots=True)
class _History:
    """The measurements into one classical bit. `loops` has the loops that enclose each record."""

    register: str | None
    location: Location
    records: list[int] = field(default_factory=list)
    loops: list[tuple[int, ...]] = field(default_factory=list)
    qubits: set[int] = field(default_factory=set)

    def identify_rounds(self) -> tuple[int, set[int]]:
        """Return the record count, and the loops that write the bit more than once."""
        counts = Counter(itertools.chain(*self.loops))
        return len(self.records), {loop for loop, count in counts.items() if count > 1}


def _list_conflicts(histories: Sequence[_History]) -> list[range]:
    """Return ranges of indices, each of which holds the start of another loop's bits.

    Two bits that share rounds and a qubit are written alternately, which no transpiler changes.
    """
    conflicts = []
    last_indices: dict[int, int] = {}
    for index, history in enumerate(histories):
        for other in {last_indices[qubit] for qubit in history.qubits if qubit in last_indices}:
            rounds = zip(histories[other].records, history.records, strict=True)
            if any(max(earlier) > min(later) for earlier, later in itertools.pairwise(rounds)):
                conflicts.append(range(other + 1, index + 1))
        last_indices |= dict.fromkeys(history.qubits, index)
    return conflicts


def _find_changes(values: Sequence[object]) -> set[int]:
    return {index for index in range(1, len(values)) if values[index - 1] != values[index]}


def _find_execution_boundaries(histories: Sequence[_History]) -> set[int]:
    """Return the bits that no chain of overlapping record spans joins to their predecessor."""
    span_starts, start, end = [0] * len(histories), 0, -1
    for records, index in sorted((history.records, i) for i, history in enumerate(histories)):
        start, end = records[0] if records[0] > end else start, max(end, records[-1])
        span_starts[index] = start
    return _find_changes(span_starts)


def _select_boundaries(conflicts: Sequence[range], candidates: set[int], step: int) -> set[int]:
    """Return the fewest `candidates` that put one into each conflict, or none if that fails.

    `step` 1 selects the highest such indices, and -1 the lowest.
    """
    selected: list[int] = []
    for conflict in sorted((c[::-step] for c in conflicts), key=lambda c: c[0] * step):
        if not selected or selected[-1] not in conflict:
            if candidates.isdisjoint(conflict):
                return set()
            selected.append(next(index for index in conflict if index in candidates))
    return set(selected)


def _iterate_rounds(histories: Sequence[_History], loop_starts: set[int]) -> Iterator[int]:
    for start, stop in itertools.pairwise([0, *sorted(loop_starts), len(histories)]):
        for records in zip(*(history.records for history in histories[start:stop]), strict=True):
            yield from records


def _find_loop_starts(histories: Sequence[_History]) -> set[int]:
    """Return where unrolled loops begin among adjacent bits with equally many records.

    A transpiler may change the order of execution, so that takes precedence over the registers
    only if it is exactly the resulting order. Otherwise all evidence must agree on one answer.
    """
    if len(histories[0].records) == 1 or not (conflicts := _list_conflicts(histories)):
        return set()
    by_register = _find_changes([history.register for history in histories])
    by_execution, indices = _find_execution_boundaries(histories), set(range(len(histories)))
    bounds = itertools.pairwise([0, *sorted(by_execution), len(histories)])
    groups = [histories[start:stop] for start, stop in bounds]
    loops = [list(_iterate_rounds(group, set())) for group in groups]
    evidence = [by_register, indices]
    if all(records == sorted(records) for records in loops):
        evidence = [by_register & by_execution, by_execution, *evidence]
    solutions = [
        starts
        for candidates in evidence
        if (starts := _select_boundaries(conflicts, candidates, 1))
        and starts == _select_boundaries(conflicts, candidates, -1)
    ]
    order = list(itertools.chain(*loops))
    is_exact = order == sorted(order)
    if solutions and (is_exact or all(starts == solutions[0] for starts in solutions)):
        return solutions[0]
    # A transpiler runs one qubit's measurements together, which looks like a loop on that qubit.
    spans_qubits = all(len(set().union(*(h.qubits for h in group))) > 1 for group in groups)
    if is_exact and spans_qubits and _select_boundaries(conflicts, by_register & by_execution, 1):
        return by_register & by_execution
    raise LocatedError(histories[conflicts[0][-1]].location, _AMBIGUOUS_ROUNDS_PROBLEM)


class RecordSorter:
    """Collects which classical bit receives each record, and in which loops."""

    def __init__(self) -> None:
        self.register_names: dict[Any, str] = {}
        """By the address of a classical bit: its register or measurement key, if it has one."""
        self._histories: dict[Any, _History] = {}
        self._open_loops: tuple[int, ...] = ()
        self._loop_ids = itertools.count()

    def add_loop_boundary(self, *, is_start: bool) -> None:
        """Open a loop, or close the innermost one."""
        loops = self._open_loops
        self._open_loops = (*loops, next(self._loop_ids)) if is_start else loops[:-1]

    @contextlib.contextmanager
    def mark_loop(self, iteration_count: int) -> Iterator[None]:
        """Enclose the records added inside the context in a loop, if that repeats."""
        outer_loops = self._open_loops
        if iteration_count > 1:
            self.add_loop_boundary(is_start=True)
        yield
        self._open_loops = outer_loops

    def add_record(
        self, record: int, address: Any, qubits: Sequence[int], location: Location
    ) -> None:
        """Note that the bit with the sort key `address` receives a measurement of `qubits`."""
        if address not in self._histories:
            self._histories[address] = _History(self.register_names.get(address), location)
        history = self._histories[address]
        history.records.append(record)
        history.loops.append(self._open_loops)
        history.qubits.update(qubits)

    def sort_records(self) -> Iterator[int]:
        """Yield the records by bit. Adjacent bits that share their rounds come round by round.

        Raises:
            LocatedError: some bits may belong to either of two unrolled loops.
        """
        ordered = (self._histories[address] for address in sorted(self._histories))
        for _, group in itertools.groupby(ordered, _History.identify_rounds):
            histories = list(group)
            yield from _iterate_rounds(histories, _find_loop_starts(histories))
