"""Reads a `results.json`, and checks the fields that the analysis relies on."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, NotRequired, TypedDict

import msgspec

from qpunet.analysis.identity import Result, count_kept_shots, get_engine_version
from qpunet.analysis.keys import DEFAULT_PARAMETERS
from qpunet.spec.aliases import Document
from qpunet.spec.estimates import validate_prediction
from qpunet.spec.plan_summary import Digest
from qpunet.spec.result_schema import Count, PositiveCount, Quantity, Rate, SweepResults
from qpunet.spec.series import CONTINUOUS_KEYS
from qpunet.spec.text_files import read_text_file
from qpunet.support.errors import InvalidInputError

_MAX_FILE_BYTES = 1 << 30

_Limit = Quantity | Literal["inf"]

_PARAMETER_TYPES: dict[str, Any] = {
    **{key: type(value) for key, value in DEFAULT_PARAMETERS.items() if value is not None},
    **dict.fromkeys([*CONTINUOUS_KEYS, "plan.max_imbalance"], _Limit),
    **{key: _Limit | None for key in DEFAULT_PARAMETERS if key.startswith("budget.")},
    **dict.fromkeys(
        ["max_errors", "batch_size", "rounds", "link.max_parallel_attempts", "circuit.distance"],
        PositiveCount | None,
    ),
    **dict.fromkeys(["circuit", "circuit.generator"], str),
    **dict.fromkeys(["circuit.digest", "plan.partition_digest", "plan.file_digest"], Digest),
    **dict.fromkeys(["label", "plan.file", "circuit.noise_model"], str | None),
    **dict.fromkeys(["seed", "network.data_qubits", "network.comm_qubits"], Count | list[Count]),
    "circuit.rounds": PositiveCount,
    "circuit.basis": Literal["x", "z"] | None,
    "series": list[str | list[str]] | None,
    "circuit.noise": Rate | None,
    "postselected_detectors": Literal["all"] | list[Count],
    "network.topology": str | list[tuple[Count, Count]],
    "link.fidelity": Rate,
    **dict.fromkeys(["link.purification_rounds", "plan.prefetch_depth"], Count | Literal["auto"]),
    "plan.partition": str | list[Count | None],
    "estimate.precision": Quantity | None,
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


class _RunParameters(TypedDict):
    parameters: _Parameters
    pooled_from: NotRequired[list["_RunParameters"]]


class _SweepParameters(TypedDict):
    """The types of `parameters`, which `SweepResults` leaves open."""

    configurations: list[_RunParameters]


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
    kept_shots = count_kept_shots(run)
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


def _clear_invalid_predictions(part: object) -> None:
    """Apply `validate_prediction` in a document whose schema has not been checked yet."""
    if isinstance(part, list):
        for item in part:
            _clear_invalid_predictions(item)
    elif isinstance(part, dict):
        if isinstance(rate := part.get("predicted_error_rate"), float):
            part["predicted_error_rate"] = validate_prediction(rate)
        for key in ("configurations", "pooled_from", "plan"):
            _clear_invalid_predictions(part.get(key))


def read_results_file(path: Path) -> Document:
    """Return the results document at `path`, or in the output directory `path`."""
    if path.is_dir():
        path /= "results.json"
    text = read_text_file(path, _MAX_FILE_BYTES)
    try:
        document: Document = msgspec.json.decode(text)
        _clear_invalid_predictions(document)
        msgspec.convert(document, SweepResults)
        msgspec.convert(document, _SweepParameters)
        _check_results(document["configurations"])
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: expected a results.json of qpunet: {error}") from None
    return document
