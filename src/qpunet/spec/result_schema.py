"""The schema of the results document. docs/results.md gives the meaning of each field.

A field is optional if some release, or some kind of result, lacks it.
"""

from typing import Annotated, Any, Literal, NotRequired, TypedDict

from msgspec import Meta

from qpunet.spec.plan_summary import BatchSizes, Digest, LinkSummary, PlanSummary, QpuSummary

Count = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
PositiveCount = Annotated[int, Meta(ge=1, le=(1 << 63) - 1)]
Quantity = Annotated[float, Meta(ge=0)]
Rate = Annotated[float, Meta(ge=0, le=1)]
_RateInterval = Annotated[list[Rate], Meta(min_length=2, max_length=2)]
_State = Annotated[
    str, Meta(pattern=r"^(queued|running|completed|refused|failed|cancelled|superseded)\Z")
]
RATE_SUFFIXES = ("", "_per_round", "_per_second")
"""Of `logical_error_rate` and `confidence_interval`."""


class SecondRates(TypedDict, total=False):
    logical_error_rate_per_second: Quantity | None
    confidence_interval_per_second: (
        Annotated[list[Quantity], Meta(min_length=2, max_length=2)] | None
    )


class Rates(TypedDict):
    logical_error_rate: Rate | None
    confidence_interval: _RateInterval | None
    logical_error_rate_per_round: Rate | None
    confidence_interval_per_round: _RateInterval | None


class Estimate(Rates, SecondRates):
    state: str
    reason: str | None
    disputed: NotRequired[bool]
    precision: NotRequired[float]
    run_count: Count
    has_other_plan: NotRequired[bool]
    own_plan_estimate: NotRequired["Estimate | None"]


class Accuracy(Rates):
    discards: Count
    detection_events: Count
    errors: Count
    observable_errors: list[Count]
    rounds: PositiveCount | None


class Communication(TypedDict):
    ebits_per_shot: Quantity | None
    remote_gate_count: Count | None
    state_teleport_count: Count | None
    correction_bits_per_shot: Count | None
    used_qpu_count: Count | None
    mean_duration_s: Quantity | None
    attempts_per_shot: Quantity | None
    expired_pairs_per_shot: Quantity | None
    erased_pairs_per_shot: NotRequired[Quantity | None]
    mean_pair_fidelity: float | None
    min_pair_fidelity: float | None
    mean_pair_age_s: Quantity | None
    max_pair_age_s: Quantity | None
    max_hold_time_s: Quantity | None


class Outcomes(TypedDict, total=False):
    """Only a circuit without observables has them."""

    outcome_counts: dict[str, Count] | None
    measurement_counts: list[Count] | None
    impossible_fraction: Rate | None


class QpuResult(QpuSummary, total=False):
    qpu: Count
    comm_qubit_occupancy: float | None
    stall_time_s: float | None
    detection_fraction: float | None


class LinkResult(LinkSummary):
    ebits_per_shot: Quantity | None
    attempts_per_shot: Quantity | None
    expired_pairs_per_shot: Quantity | None


class ConfigurationReference(TypedDict):
    sweep_id: str | None
    index: Count


class _Run(Accuracy, SecondRates, Communication, Outcomes, BatchSizes):
    """A result without its plan, as `pooled_from` lists it."""

    index: Count
    parameters: dict[str, Any]
    state: _State
    reason: str | None
    queue_position: NotRequired[Count | None]
    disputed: NotRequired[bool]
    unconfirmed: NotRequired[bool]
    successor: NotRequired[ConfigurationReference | None]
    source: NotRequired[ConfigurationReference | None]
    requested_shots: Count
    committed_shots: Count
    reused_shots: NotRequired[Count]
    committed_batches: Count
    decoder: str
    decoder_version: NotRequired[str]
    engine_version: NotRequired[PositiveCount | None]
    timeline_digest: NotRequired[str | None]
    predicted_error_rate: NotRequired[Quantity | None]
    estimate: NotRequired[Estimate | None]
    outcome_digest: Digest | None
    costs: dict[str, Count]
    qpus: NotRequired[list[QpuResult]]
    links: NotRequired[list[LinkResult]]


class ConfigurationResult(_Run):
    plan: PlanSummary | None
    pooled_from: NotRequired[Annotated[list[_Run], Meta(min_length=1)]]


class _Source(TypedDict):
    sweep_id: str | None
    name: str


class SweepResults(_Source):
    version: Literal[1, 2, 3]
    state: _State
    predecessor_id: NotRequired[str | None]
    successor_ids: NotRequired[list[str]]
    swept_keys: list[str]
    configurations: Annotated[list[ConfigurationResult], Meta(min_length=1)]
    merged_from: NotRequired[list[_Source]]
