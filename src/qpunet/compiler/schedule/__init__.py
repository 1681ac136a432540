"""Decides in which order pairs are requested, and what each operation waits for."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ScheduleOptions:
    """Choices that trade duration against the age of pairs.

    Attributes:
        prefetch: whether a request may start about one pair's time before its qubits are ready.
        early_copies: whether a cat copy in a data slot may open before the other operand of its
            first gate is ready. The planner always sets it, for 8 to 20% fewer errors. It is off
            by default so that a plan without it keeps its timeline; see journal/planner-slots.md.
    """

    prefetch: bool = True
    early_copies: bool = False
