"""Writes the Stim text of a generated experiment."""

from collections.abc import Callable, Iterable, Sequence

from qpunet.simulation.circuit.text import format_arguments


class ExperimentText:
    """Lines of Stim text. Two-qubit gates, resets and measurements fail with probability `noise`.

    Records are numbered as if each `REPEAT` block ran once.
    """

    def __init__(self, noise: float) -> None:
        self._noise = format_arguments([float(noise)] if noise else [])
        self._lines: list[str] = []
        self._record_count = 0

    def add_line(self, name: str, targets: Iterable[object] = ()) -> None:
        self._lines.append(" ".join([name, *map(str, targets)]) + "\n")

    def add_noise(self, name: str, qubits: Iterable[object]) -> None:
        if self._noise:
            self.add_line(name + self._noise, qubits)

    def add_resets(self, basis: str, qubits: Sequence[int]) -> None:
        self.add_line(f"R{basis}", qubits)
        self.add_noise("Z_ERROR" if basis == "X" else "X_ERROR", qubits)

    def add_records(self, name: str, targets: Sequence[object]) -> range:
        """Add an instruction with one result for each of `targets`, and return their numbers."""
        self.add_line(name, targets)
        self._record_count += len(targets)
        return range(self._record_count - len(targets), self._record_count)

    def add_measurements(self, basis: str, targets: Sequence[object]) -> range:
        return self.add_records(f"M{basis}{self._noise}", targets)

    def _add_parity(self, name: str, records: Iterable[int]) -> None:
        self.add_line(name, (f"rec[{record - self._record_count}]" for record in records))

    def add_detector(self, coordinates: Sequence[int], records: Iterable[int]) -> None:
        self._add_parity(f"DETECTOR{format_arguments(coordinates)}", records)

    def add_to_observable(self, index: int, records: Iterable[int]) -> None:
        self._add_parity(f"OBSERVABLE_INCLUDE({index})", records)

    def add_block(self, repeat_count: int, add_body: Callable[[], object]) -> None:
        """Repeat what `add_body` adds. No later line may use a record from before the block."""
        if repeat_count:
            self.add_line(f"REPEAT {repeat_count} {{")
            add_body()
            self.add_line("}")

    def format_text(self) -> str:
        return "".join(self._lines)
