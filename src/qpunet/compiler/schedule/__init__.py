"""Decides in which order pairs are requested, and what each operation waits for."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ScheduleOptions:
    """The choices from which `choose_policy` derives a plan's policy.

    Attributes:
        prefetch_depth: how many requests of a QPU may start before they are ready. None sets no
            limit besides the communication qubits.
        order: "ready" for that of an event simulation, "circuit", or the number of every pair in
            reservation order.
    """

    prefetch_depth: int | None = None
    order: str | tuple[int, ...] = "ready"
