"""Reads a `results.json`, and checks the fields that the analysis relies on."""

from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal, NotRequired, TypedDict

import msgspec

from qpunet.analysis.identity import Result, get_engine_version
from qpunet.analysis.keys import DEFAULT_PARAMETERS
from qpunet.spec.aliases import Document
from qpunet.spec.series import CONTINUOUS_KEYS
from qpunet.spec.text_files import read_text_file
from qpunet.support.errors import InvalidInputError

_MAX_FILE_BYTES = 1 << 30

_Count = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
_PositiveCount = Annotated[int, msgspec.Meta(ge=1, le=(1 << 63) - 1)]
_Quantity = Annotated[float, msgspec.Meta(ge=0)]
_Limit = _Quantity | Literal["inf"]
_Rate = Annotated[float, msgspec.Meta(ge=0, le=1)]
_Digest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]+$")]
_State = Literal["queued", "running", "completed", "refused", "failed", "cancelled", "superseded"]

_PARAMETER_TYPES: dict[str, Any] = {
    **{key: type(value) for key, value in DEFAULT_PARAMETERS.items() if value is not None},
    **dict.fromkeys([*CONTINUOUS_KEYS, "plan.max_imbalance"], _Limit),
    **{key: _Limit | None for key in DEFAULT_PARAMETERS if key.startswith("budget.")},
    **dict.fromkeys(
        ["max_errors", "batch_size", "rounds", "link.max_parallel_attempts", "circuit.distance"],
        _PositiveCount | None,
    ),
    **dict.fromkeys(["circuit", "circuit.generator"], str),
    **dict.fromkeys(["circuit.digest", "plan.partition_digest", "plan.file_digest"], _Digest),
    **dict.fromkeys(["label", "plan.file", "circuit.noise_model"], str | None),
    **dict.fromkeys(["seed", "network.data_qubits", "network.comm_qubits"], _Count | list[_Count]),
    "circuit.rounds": _PositiveCount,
    "circuit.basis": Literal["x", "z"] | None,
    "series": list[str | list[str]] | None,
    "circuit.noise": _Rate | None,
    "postselected_detectors": Literal["all"] | list[_Count],
    "network.topology": str | list[tuple[_Count, _Count]],
    "link.fidelity": _Rate,
    **dict.fromkeys(["link.purification_rounds", "plan.prefetch_depth"], _Count | Literal["auto"]),
    "plan.partition": str | list[_Count | None],
    "estimate.precision": _Quantity | None,
}
_Parameters = TypedDict("_Parameters", _PARAMETER_TYPES, total=False)  # type: ignore[misc]

_ADDED_PARAMETERS = {
    1: "circuit circuit.noise shots seed decoder max_errors batch_size rounds "
    "postselected_detectors network.qpu_count network.data_qubits network.comm_qubits "
    "network.topology link.success_probability link.attempt_time link.fidelity link.memory_t1 "
    "link.memory_t2 link.cutoff link.purification_rounds link.max_parallel_attempts link.override "
    "qpu.t1 qpu.t2 qpu.one_qubit_gate_time qpu.two_qubit_gate_time qpu.measurement_time "
    "qpu.reset_time qpu.protocol_error plan.partition plan.remote_gate plan.packing plan.objective "
    "plan.max_imbalance budget.min_pair_fidelity budget.max_ebits budget.max_duration",
    2: "circuit.distance label link.pair_bias link.borrow_depth qpu.tick_barrier qpu.override "
    "plan.effort plan.file",
}
"""By engine version. A result that lacks one was edited, and the default could be wrong for it."""


class _Rates(TypedDict):
    reason: str | None
    disputed: NotRequired[bool]
    logical_error_rate: _Rate | None
    confidence_interval: tuple[_Rate, _Rate] | None
    logical_error_rate_per_round: _Rate | None
    confidence_interval_per_round: tuple[_Rate, _Rate] | None


class _OwnPlanEstimate(_Rates):
    state: str
    run_count: _Count


class _Estimate(_OwnPlanEstimate):
    own_plan_estimate: NotRequired[_OwnPlanEstimate | None]


class _BatchSizes(TypedDict):
    batch_size: NotRequired[_PositiveCount]
    stream_batch_size: NotRequired[_PositiveCount]


class _Distances(TypedDict):
    before: _Count
    after: _Count


class _Plan(_BatchSizes):
    ebits_per_shot: _Quantity
    expected_faults: dict[str, float]
    pairs_by_style: dict[str, _Count]
    qubit_count: _Count
    used_observable_count: NotRequired[_Count]
    routing_digest: NotRequired[_Digest]
    noiseless_digest: NotRequired[_Digest]
    lowered_distance: NotRequired[_Distances | None]
    logical_operators: NotRequired[list[str]]
    cpu_s_per_shot: NotRequired[dict[str, _Quantity | None]]
    partition: NotRequired[list[_Count | None] | None]


class _Link(TypedDict):
    qpus: tuple[_Count, _Count]
    pairs_per_shot: _Quantity
    ebits_per_shot: _Quantity | None
    attempts_per_shot: _Quantity | None
    expired_pairs_per_shot: _Quantity | None


class _Run(_Rates, _BatchSizes):
    index: _Count
    parameters: _Parameters
    state: _State
    engine_version: NotRequired[_PositiveCount | None]
    timeline_digest: NotRequired[str | None]
    decoder: str
    decoder_version: NotRequired[str]
    requested_shots: _Count
    committed_shots: _Count
    committed_batches: _Count
    reused_shots: NotRequired[_Count]
    discards: _Count
    errors: _Count
    observable_errors: list[_Count]
    detection_events: _Count
    rounds: _PositiveCount | None
    predicted_error_rate: NotRequired[_Quantity | None]
    estimate: NotRequired[_Estimate | None]
    ebits_per_shot: _Quantity | None
    remote_gate_count: _Count | None
    state_teleport_count: _Count | None
    correction_bits_per_shot: _Count | None
    used_qpu_count: _Count | None
    mean_duration_s: _Quantity | None
    attempts_per_shot: _Quantity | None
    expired_pairs_per_shot: _Quantity | None
    mean_pair_fidelity: float | None
    min_pair_fidelity: float | None
    mean_pair_age_s: _Quantity | None
    max_pair_age_s: _Quantity | None
    max_hold_time_s: _Quantity | None
    impossible_fraction: NotRequired[_Rate | None]
    outcome_counts: NotRequired[dict[str, _Count] | None]
    measurement_counts: NotRequired[list[_Count] | None]
    outcome_digest: _Digest | None
    costs: dict[str, _Count]
    qpus: NotRequired[list[dict[str, float | None]]]
    links: NotRequired[list[_Link]]


class _Result(_Run):
    plan: _Plan | None
    pooled_from: NotRequired[Annotated[list[_Run], msgspec.Meta(min_length=1)]]


class _Source(TypedDict):
    sweep_id: str | None
    name: str


class _Document(_Source):
    version: Literal[1, 2]
    state: _State
    predecessor_id: NotRequired[str | None]
    successor_ids: NotRequired[list[str]]
    swept_keys: list[str]
    configurations: Annotated[list[_Result], msgspec.Meta(min_length=1)]
    merged_from: NotRequired[list[_Source]]


def _list_required_fields(run: Result) -> Iterator[tuple[Result, str, list[str]]]:
    """Yield each part of `run` with its path, and the fields that its other fields imply."""
    parameters, version = run["parameters"], get_engine_version(run) or 1
    keys = [
        k for added, text in _ADDED_PARAMETERS.items() if added <= version for k in text.split()
    ]
    is_generated = "circuit.generator" in parameters or "circuit.rounds" in parameters
    keys += ["circuit.generator", "circuit.rounds"] if is_generated else ["circuit.digest"]
    yield parameters, "parameters.", keys + ["plan.file_digest"] * bool(parameters.get("plan.file"))
    if run["plan"] and version > 1:
        yield run["plan"], "plan.", ["routing_digest"]
        yield run, "", ["estimate", "predicted_error_rate", "reused_shots"]


def _find_problems(run: Result) -> Iterator[tuple[str, str]]:
    """Yield each key of `run` that is missing or contradicts another, and what is expected."""
    for part, path, keys in _list_required_fields(run):
        yield from ((path + key, "is missing") for key in keys if key not in part)
    if run["plan"] and not run["observable_errors"]:
        for key in ("impossible_fraction", "outcome_counts", "measurement_counts"):
            if key not in run:
                yield key, "is missing, but observable_errors is empty"
    kept_shots = run["committed_shots"] - run["discards"]
    if run["committed_shots"] and not run["plan"]:
        yield "plan", f"is null, but committed_shots = {run['committed_shots']}"
    if run.get("timeline_digest") and not run.get("engine_version"):
        yield "engine_version", "has no value, but timeline_digest has one"
    if run["errors"] > kept_shots:
        yield "errors", f"= {run['errors']} exceeds committed_shots - discards = {kept_shots}"
    elif kept_shots and run["observable_errors"]:
        rate, expected = run["logical_error_rate"], run["errors"] / kept_shots
        if rate is None or abs(rate - expected) > 1e-4 * expected:
            yield "logical_error_rate", f"= {rate}, but errors and committed_shots give {expected}"
        for suffix in ("", "_per_round")[: 1 + bool(run["rounds"])]:
            if not run[f"confidence_interval{suffix}"]:
                yield f"confidence_interval{suffix}", "is null, but there are committed shots"
    for path, part in (("", run), ("estimate.", run.get("estimate") or {})):
        for suffix in ("", "_per_round"):
            key, bounds = f"logical_error_rate{suffix}", part.get(f"confidence_interval{suffix}")
            if bounds and (part[key] is None or not bounds[0] <= part[key] <= bounds[1]):
                yield path + key, f"= {part[key]} is outside confidence_interval{suffix} = {bounds}"
    if len({*map(type, series := run["parameters"].get("series") or ())}) > 1:
        yield "parameters.series", f"= {series} mixes keys and lists of keys"
    if isinstance(run["parameters"].get("seed"), list) and "pooled_from" not in run:
        yield "pooled_from", "is missing, but parameters.seed is a list"


def _check_results(results: list[Result]) -> None:
    indices = set()
    for position, result in enumerate(results):
        path = f"$.configurations[{position}]"
        if result["index"] in indices:
            raise ValueError(f"`{path}.index` = {result['index']} occurs twice")
        indices.add(result["index"])
        runs = {f"{path}.pooled_from[{i}]": r for i, r in enumerate(result.get("pooled_from", ()))}
        for run_path, run in {path: result, **runs}.items():
            for key, problem in _find_problems({**run, "plan": result["plan"]}):
                raise ValueError(f"`{run_path}.{key}` {problem}")


def read_results_file(path: Path) -> Document:
    """Return the results document at `path`, or in the output directory `path`."""
    if path.is_dir():
        path /= "results.json"
    text = read_text_file(path, _MAX_FILE_BYTES)
    try:
        document: Document = msgspec.json.decode(text)
        msgspec.convert(document, _Document)
        _check_results(document["configurations"])
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: expected a results.json of qpunet: {error}") from None
    return document
