"""Decides in which order pairs are requested, and what each operation waits for."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ScheduleOptions:
    """Choices that trade duration against the age of pairs.

    Attributes:
        prefetch: whether a request may start about one pair's time before its qubits are ready.
    """

    prefetch: bool = True
