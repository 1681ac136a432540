"""States of configurations and sweeps."""

from collections.abc import Iterable

ACTIVE_STATES = ("queued", "running")
FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled"})


def get_sweep_state(configuration_states: Iterable[str], *, has_active_estimate: bool) -> str:
    """Return a sweep's state, which is final only once its estimates have ended too.

    A sweep in which only some configurations are refused completes.
    """
    states = set(configuration_states)
    if states in ({"queued"}, {"refused"}):
        return states.pop()
    if has_active_estimate or not states <= FINAL_STATES:
        return "running"
    return next((state for state in ("cancelled", "failed") if state in states), "completed")
