"""The JSON form of a plan. Qubits have their Stim indices, and gate g is the g-th `GATE2`."""

import contextlib
import json
import re
from collections.abc import Iterator
from typing import Annotated, Any, Literal, get_args

import msgspec

from qpunet.compiler import routing_actions
from qpunet.errors import InvalidInputError, RefusalError
from qpunet.spec.validation import format_value

PLAN_FILE_VERSION = 1

ACTION_KINDS = {
    "copy": routing_actions.OPEN_COPY,
    "close": routing_actions.CLOSE_COPY,
    "move": routing_actions.TELEPORT,
    "store": routing_actions.STORE,
    "release": routing_actions.RELEASE,
}
"""A "move" to a QPU that has a copy of the qubit is a `PROMOTE_COPY`."""

_Index = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
_Protocol = Literal["gate", "state"]
_Slot = Literal["data", "comm"]
_Return = Literal["never", "after_gate", "at_reset"]
_CHOICES = {
    "protocol": get_args(_Protocol),
    "slot": get_args(_Slot),
    "returns": get_args(_Return),
    "action": tuple(ACTION_KINDS),
}


class _PlanFileEntry(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Action(_PlanFileEntry):
    """`action` is a key of `ACTION_KINDS`."""

    action: str
    qubit: _Index
    qpu: _Index


class GateEntry(_PlanFileEntry):
    gate: _Index
    qubits: tuple[_Index, _Index] | None = None
    protocol: _Protocol = "gate"
    operand: _Index | None = None
    slot: _Slot | None = None
    pair: int | str | None = None
    keep: bool = False
    returns: _Return = "never"
    before: list[Action] = msgspec.field(default_factory=list)
    after: list[Action] = msgspec.field(default_factory=list)

    def __post_init__(self) -> None:
        """Give every spelling of a pair's name one value: 1 and "1", or "copy" and " Copy"."""
        if isinstance(self.pair, str):
            name = self.pair.strip().casefold()
            self.pair = int(name) if re.fullmatch(r"-?[0-9]{1,30}", name) else name


class ResetEntry(_PlanFileEntry):
    """At its last reset before its gate `next_gate`, `qubit` takes a data slot of `qpu`."""

    qubit: _Index
    next_gate: _Index
    qpu: _Index
    before: list[Action] = msgspec.field(default_factory=list)


class PurificationEntry(_PlanFileEntry):
    qpus: tuple[_Index, _Index]
    rounds: Annotated[int, msgspec.Meta(ge=0, le=16)]


class PlanFile(_PlanFileEntry, kw_only=True):
    version: int
    comment: str = ""
    gate_count: _Index | None = None
    placement: list[_Index | None] | dict[_Index, _Index]
    schedule: dict[str, Any] = msgspec.field(default_factory=dict)
    purification: list[PurificationEntry] = msgspec.field(default_factory=list)
    gates: list[GateEntry] = msgspec.field(default_factory=list)
    resets: list[ResetEntry] = msgspec.field(default_factory=list)


@contextlib.contextmanager
def locate_plan_errors(file_name: str) -> Iterator[None]:
    """Put `file_name` before the message of an error that reaches the user."""
    try:
        yield
    except (InvalidInputError, RefusalError) as error:
        raise type(error)(f"plan.file = {file_name!r}: {error}") from None


def _build_object(items: list[tuple[str, Any]]) -> dict[str, Any]:
    """Fold the letter case of choices, and refuse a repeated key, which would hide an edit."""
    result: dict[str, Any] = {}
    for key, value in items:
        if key in result:
            raise ValueError(f"{format_value(dict(items))} has the key {format_value(key)} twice")
        is_choice = key in _CHOICES and isinstance(value, str)
        result[key] = value.strip().lower() if is_choice else value
        if is_choice and result[key] not in _CHOICES[key]:
            raise ValueError(
                f"{format_value(dict(items))} has {key} = {format_value(value)}, expected one of "
                + ", ".join(_CHOICES[key])
            )
    return result


def _describe_error(document: Any, message: str) -> str:
    """Put the path of msgspec's `message` first, and add the value there, which it omits."""
    match = re.fullmatch(r"(.*) - at (?:`key` in )?`\$\.([\w.\[\]]*)`", message, re.DOTALL)
    if match is None:
        return message[:200]
    path, value = match[2].removesuffix("[...]"), document
    for key in re.findall(r"\w+", path):
        value = value[int(key)] if isinstance(value, list) else value.get(key, {})
    return f"{path} = {format_value(value)}: {match[1]:.200}"


def parse_plan_file(text: bytes) -> PlanFile:
    """Parse `text`, or raise `InvalidInputError` with the line or the entry at fault."""
    try:
        document = json.loads(text, object_pairs_hook=_build_object)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"invalid JSON: {error}") from None
    version = document.get("version") if isinstance(document, dict) else None
    if version not in (PLAN_FILE_VERSION, str(PLAN_FILE_VERSION)):
        raise InvalidInputError(
            f'expected an object with "version": {PLAN_FILE_VERSION}, found '
            f"{format_value(document if version is None else version)}"
        )
    try:
        return msgspec.convert(document, PlanFile, strict=False, str_keys=True)
    except msgspec.ValidationError as error:
        raise InvalidInputError(_describe_error(document, str(error))) from None


def format_plan_file(plan_file: PlanFile) -> str:
    """Return JSON with one entry on each line."""
    members = []
    for key, value in msgspec.to_builtins(plan_file).items():
        if isinstance(value, list):
            text = "[\n    " + ",\n    ".join(map(json.dumps, value)) + "\n  ]"
        else:
            text = json.dumps(value)
        members.append(f'  "{key}": {text}')
    return "{\n" + ",\n".join(members) + "\n}\n"
