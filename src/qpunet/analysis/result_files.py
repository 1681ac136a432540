"""Reads a `results.json`, and checks the fields that the analysis relies on."""

from pathlib import Path
from typing import Annotated, Any, Literal, NotRequired, TypedDict

import msgspec

from qpunet.errors import InvalidInputError
from qpunet.spec.aliases import Document
from qpunet.spec.text_files import read_text_file

_MAX_FILE_BYTES = 1 << 30

_Count = Annotated[int, msgspec.Meta(ge=0)]
_Rate = Annotated[float, msgspec.Meta(ge=0, le=1)]
_Parameters = TypedDict(
    "_Parameters",
    {"circuit": str, "decoder": str, "network.qpu_count": int, "network.data_qubits": Any},
)


class _Rates(TypedDict):
    state: str
    reason: str | None
    logical_error_rate: _Rate | None
    confidence_interval: tuple[_Rate, _Rate] | None
    logical_error_rate_per_round: _Rate | None
    confidence_interval_per_round: tuple[_Rate, _Rate] | None


class _Plan(TypedDict):
    ebits_per_shot: float
    expected_faults: dict[str, float]


class _Result(_Rates):
    index: _Count
    parameters: _Parameters
    decoder: str
    requested_shots: _Count
    committed_shots: _Count
    discards: _Count
    errors: _Count
    observable_errors: list[_Count]
    detection_events: _Count
    rounds: _Count | None
    estimate: NotRequired[_Rates | None]
    ebits_per_shot: float | None
    remote_gate_count: _Count | None
    mean_duration_s: float | None
    outcome_digest: str | None
    costs: dict[str, int]
    plan: _Plan | None


class _Document(TypedDict):
    version: Literal[1]
    sweep_id: str | None
    name: str
    state: str
    swept_keys: list[str]
    configurations: Annotated[list[_Result], msgspec.Meta(min_length=1)]


def read_results_file(path: Path) -> Document:
    """Return the results document at `path`, or in the output directory `path`."""
    if path.is_dir():
        path /= "results.json"
    text = read_text_file(path, _MAX_FILE_BYTES)
    try:
        document: Document = msgspec.json.decode(text)
        msgspec.convert(document, _Document)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: expected a results.json of qpunet: {error}") from None
    return document
