"""States of configurations and sweeps."""

from collections.abc import Iterable

FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled"})


def get_sweep_state(configuration_states: Iterable[str]) -> str:
    """Return a sweep's state. A sweep in which only some configurations are refused completes."""
    states = set(configuration_states)
    if states in ({"queued"}, {"refused"}):
        return states.pop()
    if not states <= FINAL_STATES:
        return "running"
    return next((state for state in ("cancelled", "failed") if state in states), "completed")
