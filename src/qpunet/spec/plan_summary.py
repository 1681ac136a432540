"""The schema of a plan's summary, against which its writer and its readers are checked.

A field is optional if some release, or the `plan` of a result, lacks it.
"""

from collections.abc import Sequence
from typing import Annotated, Any, Literal, Required, TypedDict

from msgspec import Meta

Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]+$")]
_Count = Annotated[int, Meta(ge=0, le=1 << 40)]
_BatchSize = Annotated[int, Meta(ge=1, le=1 << 40)]
_Figure = Annotated[float, Meta(ge=0, le=1e30)]
_Unit = Annotated[float, Meta(ge=1e-30, le=1e30)]
QpuPair = Annotated[list[_Count], Meta(min_length=2, max_length=2)]
AppliedObjective = Literal["accuracy", "measured", "faults", "ebits", "duration"]

NETWORK_KEYS = ("qpus", "links")
"""The fields that a result extends with sampled figures, and lists beside its `plan`."""
DETAIL_KEYS = ("partition", "qubit_coordinates", "timeline", "alternatives")
"""The other large fields, which only a detailed result has."""


class QpuSummary(TypedDict, total=False):
    qubit_count: Required[_Count]
    mean_qubit_count: _Figure
    data_qubits: _Count
    comm_qubits: Required[_Count]
    detector_count: Required[_Count]
    pairs_per_shot: _Figure


class LinkSummary(TypedDict):
    qpus: QpuPair
    pairs_per_shot: _Figure


class PolicySummary(TypedDict):
    order: str
    ordered_qpu_count: _Count
    borrow_depth: int
    notice_s: float
    prefetch_depth: int | Literal["inf"]
    prefetch_timer_count: _Count
    preparation_limit_s: float
    operation_timer_count: _Count
    request_timer_count: _Count


class TimelineSummary(TypedDict, total=False):
    """Histograms of the pilot's traced shots."""

    bin_s: float
    occupancy: list[float]
    peak_occupancy: list[float]
    pair_age_edges_s: list[float]
    pair_age_counts: list[_Count]


class LoweredDistance(TypedDict):
    before: _Count
    after: _Count


class BatchSizes(TypedDict, total=False):
    batch_size: _BatchSize
    stream_batch_size: _BatchSize


class PlanSummary(BatchSizes, total=False):
    """A plan's cost, its predictions and what limits it.

    Attributes:
        objective: what the planner minimised; None if it did not search, as for a plan file.
        has_other_basis: whether a circuit file leaves a protected logical class unmeasured.
        predicted: the pilot's figures, under the names that results give to the sampled ones.
        alternatives: the plans that the search considered, as rows of a table.
        logical_operators: only in release 0.4.
        suggestions, circuit_distance: only from `qpunet plan`.
    """

    objective: AppliedObjective | None
    has_other_basis: bool
    tick_s: _Unit
    sum_unit_s: _Unit
    qubit_count: Required[_Count]
    detector_count: _Count
    herald_count: _Count
    observable_count: Annotated[int, Meta(ge=0, le=1 << 24)]
    used_observable_count: _Count
    measurement_count: _Count
    ebits_per_shot: Required[_Figure]
    remote_gate_count: _Count
    state_teleport_count: _Count
    correction_bits_per_shot: _Count
    used_qpu_count: _Count
    pairs_by_style: Required[dict[str, _Count]]
    predicted: dict[str, float | None]
    bottleneck: str
    policy: PolicySummary
    expected_faults: Required[dict[str, _Figure]]
    qpus: list[QpuSummary]
    links: list[LinkSummary]
    partition: list[_Count | None] | None
    qubit_coordinates: Sequence[Sequence[float | None]] | None
    timeline: TimelineSummary
    routing_digest: Digest
    noiseless_digest: Digest
    timeline_digest: str
    predicted_error_rate: _Figure | None
    lowered_distance: LoweredDistance | None
    decoder_requested: str
    decoder: str | None
    cpu_s_per_shot: dict[str, _Figure | None]
    alternatives: list[dict[str, Any]]
    logical_operators: list[str]
    suggestions: list[dict[str, Any]]
    circuit_distance: dict[str, Any]
