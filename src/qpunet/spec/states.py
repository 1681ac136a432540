"""States of configurations and sweeps."""

from collections.abc import Iterable

ACTIVE_STATES = ("queued", "running")
FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled"})

REFUTED_BATCH_REASON = "another machine has refuted a worker's batch"
REJECTED_PLAN_REASON = "a host cannot use a worker's plan"


def has_refuted_counts(reason: str | None) -> bool:
    """Return whether a configuration's `reason` says that its counts are wrong."""
    return any(cause in (reason or "") for cause in (REFUTED_BATCH_REASON, REJECTED_PLAN_REASON))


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
