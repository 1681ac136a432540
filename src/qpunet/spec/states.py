"""States of configurations and sweeps."""

from collections.abc import Iterable
from enum import StrEnum

ACTIVE_STATES = ("queued", "running")
FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled", "superseded"})

SELF_AUDIT_REASON = (
    "no other machine could audit some of its results, so the worker's own machine repeated them"
)
CONTESTED_REASON = (
    "a worker computed other results than the host did, and no third machine could decide"
)


class DisputeCause(StrEnum):
    """Why committed counts or figures may be wrong. The last three come from release 0.4."""

    DUPLICATE_MISMATCH = "duplicate_mismatch"
    REPLAY_MISMATCH = "replay_mismatch"
    FAULTY_WORKER = "faulty_worker"
    UNREPEATABLE = "unrepeatable"
    REFUTED = "refuted"
    UNAUDITED = "unaudited"
    BEING_REPLACED = "being_replaced"

    @property
    def description(self) -> str:
        """The text for a `reason`."""
        return f"disputed: {_DISPUTE_DESCRIPTIONS[self]}"


class SupersessionCause(StrEnum):
    """Why a plan that has committed results cannot be continued."""

    ENGINE_CHANGED = "engine_changed"
    DECODER_CHANGED = "decoder_changed"
    ESTIMATOR_CHANGED = "estimator_changed"
    PLAN_UNUSABLE = "plan_unusable"

    @property
    def description(self) -> str:
        """The text for a `reason`."""
        return _SUPERSESSION_DESCRIPTIONS[self]


_DISPUTE_DESCRIPTIONS = {
    DisputeCause.DUPLICATE_MISMATCH: "a repetition gave another result than the committed one",
    DisputeCause.REPLAY_MISMATCH: "a replay gave other shots than the committed ones",
    DisputeCause.FAULTY_WORKER: "another machine does not reproduce a faulty worker's result",
    DisputeCause.UNREPEATABLE: "no other machine could repeat a faulty worker's result",
    DisputeCause.REFUTED: "an earlier release refuted these counts",
    DisputeCause.UNAUDITED: "these counts awaited an audit at the upgrade",
    DisputeCause.BEING_REPLACED: "these counts were being replaced at the upgrade",
}
_SUPERSESSION_DESCRIPTIONS = {
    SupersessionCause.ENGINE_CHANGED: "the engine's version has changed",
    SupersessionCause.DECODER_CHANGED: "the decoder's version has changed",
    SupersessionCause.ESTIMATOR_CHANGED: "the estimator's version has changed",
    SupersessionCause.PLAN_UNUSABLE: "no machine can reproduce the plan or its decoder model",
}


def get_sweep_state(configuration_states: Iterable[str], *, has_active_estimate: bool) -> str:
    """Return a sweep's state, which is final only once its estimates have ended too.

    A sweep in which only some configurations are refused completes.
    """
    states = set(configuration_states)
    if states in ({"queued"}, {"refused"}):
        return states.pop()
    if has_active_estimate or not states <= FINAL_STATES:
        return "running"
    incomplete_states = ("cancelled", "failed", "superseded")
    return next((state for state in incomplete_states if state in states), "completed")
