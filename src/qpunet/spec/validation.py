"""Field types and error messages that the input models share."""

import difflib
import math
import numbers
import re
import reprlib
from collections.abc import Iterable, Sequence
from typing import Annotated, Any, TypeVar

from pydantic import (
    AfterValidator,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainSerializer,
    ValidationError,
)
from pydantic_core import ErrorDetails

from qpunet.spec.units import parse_time
from qpunet.support.errors import InvalidInputError

UNION_TAG_PREFIX = "@"
"""Starts the name of a union's member, which error messages leave out of a key."""

MAX_LABEL_LENGTH = 300
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")

_Model = TypeVar("_Model", bound=BaseModel)
_MIN_TIME_S, _MAX_DURATION_S = 1e-15, 10**9
_MAX_REPORTED_ERRORS = 5
_VALUE_FORMATTER = reprlib.Repr()
_VALUE_FORMATTER.maxstring = 100


class FrozenModel(BaseModel):
    """An immutable model that rejects unknown keys."""

    model_config = ConfigDict(frozen=True, extra="forbid")


def suggest_nearest(word: str, candidates: Iterable[str]) -> str:
    """Return a sentence that suggests the candidate that is most similar to `word`."""
    nearest = difflib.get_close_matches(word[:100], list(candidates), n=1, cutoff=0)[0]
    return f"did you mean {nearest!r}?"


def format_value(value: object) -> str:
    """Format an input value for an error message, with long values abbreviated."""
    return _VALUE_FORMATTER.repr(value)


def check_index(name: str, value: object, count: int) -> int:
    """Return the argument `name`, which may be a NumPy integer, as an `int` below `count`."""
    if not isinstance(value, numbers.Integral) or not 0 <= int(value) < count:
        raise InvalidInputError(
            f"{name} = {format_value(value)}: expected a value from 0 to {count - 1}, as an integer"
        )
    return int(value)


def match_choice(value: object, choices: Sequence[str]) -> str:
    """Return the entry of `choices` that `value` spells, ignoring case and `-` against `_`."""
    if value is None:  # It could mean the choice "none" or the default.
        raise ValueError(f"expected one of {', '.join(choices)}; omit the key for its default")
    spelling = str(value).strip().lower().replace("-", "_")
    for choice in choices:
        if choice.replace("-", "_") == spelling:
            return choice
    raise ValueError(f"expected one of {', '.join(choices)}; {suggest_nearest(spelling, choices)}")


def build_choice_validator(choices: Sequence[str]) -> BeforeValidator:
    """Return a field validator that applies `match_choice`."""
    return BeforeValidator(lambda value: match_choice(value, choices))


def _reject_boolean(value: object) -> object:
    if isinstance(value, bool):
        raise ValueError("expected a number")
    return value


def _reject_separator(value: object) -> object:
    if isinstance(value, str) and "." in value:
        raise ValueError("expected an integer without a separator")
    return _reject_boolean(value)


def _convert_time(value: object) -> object:
    return parse_time(value) if isinstance(value, str) else _reject_boolean(value)


def _reject_tiny_time(seconds: float) -> float:
    if 0 < seconds < _MIN_TIME_S:
        raise ValueError(f"a positive time must be at least {_MIN_TIME_S} s")
    return seconds


def reject_control_characters(text: str) -> str:
    """Return `text`, as a field validator."""
    if CONTROL_CHARACTER.search(text):
        raise ValueError("expected no control characters")
    return text


# JSON has no infinity.
_INFINITY_AS_TEXT = PlainSerializer(
    lambda value: "inf" if math.isinf(value) else value, when_used="json", return_type=float | str
)
NOT_BOOLEAN = BeforeValidator(_reject_boolean)
"""Pydantic reads `true` as 1. This goes last in `Annotated`, so that bounds reach the schema."""
PLAIN_COUNT = BeforeValidator(_reject_separator)
"""As `NOT_BOOLEAN`, for integers that can have thousands. Pydantic reads "100.000" as 100."""

Probability = Annotated[float, Field(ge=0, le=1), NOT_BOOLEAN]
UnboundedRatio = Annotated[float, Field(ge=0), NOT_BOOLEAN, _INFINITY_AS_TEXT]
Duration = Annotated[
    float,
    Field(ge=0, le=_MAX_DURATION_S),
    AfterValidator(_reject_tiny_time),
    BeforeValidator(_convert_time),
]
TimeLimit = Annotated[
    float,
    Field(gt=0),
    AfterValidator(_reject_tiny_time),
    BeforeValidator(_convert_time),
    _INFINITY_AS_TEXT,
]
Label = Annotated[
    str,
    Field(min_length=1, max_length=MAX_LABEL_LENGTH),
    AfterValidator(reject_control_characters),
]


def _format_location(location: Sequence[Any]) -> str:
    parts = (part for part in location if not str(part).startswith(UNION_TAG_PREFIX))
    return "".join(f"[{p}]" if isinstance(p, int) else f".{p}" for p in parts).lstrip(".")


def _describe_error(error: ErrorDetails) -> str:
    key = _format_location(error["loc"])
    if error["type"] == "missing":
        return f"{key} is required"
    if error["type"] == "extra_forbidden":
        return f"unknown key {key!r}"
    message = error["msg"].removeprefix("Value error, ").replace("Input should be", "expected")
    if error["type"] == "value_error" and isinstance(error["input"], dict):
        return f"{key}: {message}" if key else message
    return f"{key or 'input'} = {format_value(error['input'])}: {message}"


def describe_validation_error(error: ValidationError) -> str:
    """Return one line that names the key, the value and the cause of the first few errors."""
    errors = error.errors(include_url=False)
    # Pydantic also reports a list as too short when it has dropped an invalid entry from it.
    causes = [details for details in errors if details["type"] != "too_short"] or errors
    return "; ".join(map(_describe_error, causes[:_MAX_REPORTED_ERRORS]))


def parse_json(model: type[_Model], content: bytes) -> _Model:
    """Return the JSON text `content` as `model`, or raise `InvalidInputError` with the cause."""
    try:
        return model.model_validate_json(content)
    except ValidationError as error:
        raise InvalidInputError(describe_validation_error(error)) from error
