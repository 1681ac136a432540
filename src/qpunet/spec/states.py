"""States of configurations and sweeps."""

from collections.abc import Iterable

from qpunet.spec.aliases import Document

ACTIVE_STATES = ("queued", "running")
ABORTED_STATES = ("cancelled", "failed")
FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled"})


def find_aborted_part(row: Document) -> Document | None:
    """Return a configuration's `row` or else its estimate, if that failed or was cancelled."""
    parts = filter(None, (row, row["estimate"]))
    return next((part for part in parts if part["state"] in ABORTED_STATES), None)


def get_sweep_state(configuration_states: Iterable[str], *, has_active_estimate: bool) -> str:
    """Return a sweep's state, which is final only once its estimates have ended too.

    A sweep in which only some configurations are refused completes.
    """
    states = set(configuration_states)
    if states in ({"queued"}, {"refused"}):
        return states.pop()
    if has_active_estimate or not states <= FINAL_STATES:
        return "running"
    return next((state for state in ABORTED_STATES if state in states), "completed")
