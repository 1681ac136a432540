"""The JSON form of a plan. Qubits have their Stim indices, and gate g is the g-th `GATE2`."""

import contextlib
import json
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Annotated, Any, Literal, get_args

import msgspec

from qpunet.simulation.compiler import routing_actions
from qpunet.simulation.compiler.schedule.policy import MAX_POLICY_TIME_S
from qpunet.spec.configuration import MAX_ANALYZER_COUNT, MAX_BORROW_DEPTH, MAX_PREFETCH_DEPTH
from qpunet.spec.units import parse_exact_time
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError, RefusalError

PLAN_FILE_VERSION = 2
"""Keeps sums of picoseconds within 63 bits."""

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
_SCHEDULE_VALUES = {
    "order": (("ready", "circuit"), "a list of pairs"),
    "borrow_depth": (("auto",), "a number"),
    "analyzer_share": (("auto",), "a number"),
    "prefetch_depth": (("inf",), "a number"),
    "preparation_limit": (("auto",), "a time"),
    "timers": (("auto",), "a list of timers"),
    "prefetch_timers": (("auto",), "a list of timers"),
}


def parse_picoseconds(time: float | str) -> int:
    """Convert seconds, or a number with a unit. Raises `ValueError` for anything else."""
    with contextlib.suppress(ValueError):
        if 0 <= (seconds := parse_exact_time(str(time))) <= MAX_POLICY_TIME_S:
            return round(seconds.scaleb(12))
    raise ValueError(
        f"{format_value(time)} is no time of 0 to {MAX_POLICY_TIME_S:,} s, in seconds or with "
        "the unit ns, us, ms or s"
    )


def format_picoseconds(time: int) -> str:
    """Invert `parse_picoseconds` exactly."""
    return f"{Decimal(time).scaleb(-9).normalize():f} ms"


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


class PairEntry(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, frozen=True):
    """The pair `index` of those that copy or move `qubit` directly before gate `next_gate`."""

    qubit: _Index
    next_gate: _Index | None
    index: _Index = 0


PairName = _Index | PairEntry
"""A number is the last pair that copies or moves an operand directly before that gate."""


class _Time(_PlanFileEntry, kw_only=True):
    after: PairName | None = None
    delay: float | str = 0.0

    def __post_init__(self) -> None:
        parse_picoseconds(self.delay)


class PrefetchEntry(_Time, kw_only=True):
    request: PairName


class TimerEntry(_Time, kw_only=True):
    """`operation` counts the single-qubit operations of `qubit` since its previous gate."""

    request: PairName | None = None
    gate: _Index | None = None
    qubit: _Index | None = None
    next_gate: _Index | msgspec.UnsetType | None = msgspec.UNSET
    operation: _Index | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if [self.request, self.gate, self.qubit].count(None) != 2:
            raise ValueError('expected exactly one of "request", "gate" and "qubit"')
        if self.qubit is not None and self.next_gate is msgspec.UNSET:
            raise ValueError('"qubit" needs "next_gate", which is null after its last gate')
        if self.qubit is None and (self.next_gate, self.operation) != (msgspec.UNSET, None):
            raise ValueError('"next_gate" and "operation" need "qubit"')


class ScheduleTable(_PlanFileEntry):
    """A `prefetch_depth` of "inf" is None. `prefetch` turns prefetching on or off at any depth."""

    order: Literal["ready", "circuit"] | list[PairName] = "ready"
    borrow_depth: Annotated[int, msgspec.Meta(ge=0, le=MAX_BORROW_DEPTH)] | Literal["auto"] = "auto"
    prefetch_depth: Annotated[int, msgspec.Meta(ge=0, le=MAX_PREFETCH_DEPTH)] | None = None
    prefetch: bool | None = None
    analyzer_share: Annotated[int, msgspec.Meta(ge=1, le=MAX_ANALYZER_COUNT)] | Literal["auto"] = (
        "auto"
    )
    preparation_limit: float | str = "auto"
    timers: Literal["auto"] | list[TimerEntry] = "auto"
    prefetch_timers: Literal["auto"] | list[PrefetchEntry] = "auto"

    def __post_init__(self) -> None:
        if self.preparation_limit != "auto":
            try:
                parse_picoseconds(self.preparation_limit)
            except ValueError as error:
                raise ValueError(f"preparation_limit = {error}") from None


class PlanFile(_PlanFileEntry, kw_only=True):
    version: int
    comment: str = ""
    gate_count: _Index | None = None
    placement: list[_Index | None] | dict[_Index, _Index]
    schedule: ScheduleTable = msgspec.field(default_factory=ScheduleTable)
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


def _convert_schedule_value(key: str, text: str) -> int | str | None:
    """Return the number or the lower-case name in a string of the `schedule` table."""
    value, (names, alternative) = text.strip().lower(), _SCHEDULE_VALUES[key]
    if key.endswith("depth") and re.fullmatch(r"[0-9]{1,30}", value):
        return int(value)
    if value not in names and key != "preparation_limit":
        raise ValueError(
            f"schedule.{key} = {format_value(text)}, expected {', '.join(names)} or {alternative}"
        )
    return None if (key, value) == ("prefetch_depth", "inf") else value


def _build_object(items: list[tuple[str, Any]]) -> dict[str, Any]:
    """Fold the letter case of choices, and refuse a repeated key, which would hide an edit."""
    result: dict[str, Any] = {}
    for key, value in items:
        if key in result:
            raise ValueError(f"{format_value(dict(items))} has the key {format_value(key)} twice")
        is_choice = key in _CHOICES and isinstance(value, str)
        result[key] = value.strip().lower() if is_choice else value
        if key in _SCHEDULE_VALUES and isinstance(value, str):
            result[key] = _convert_schedule_value(key, value)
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
    if not any(version in (number, str(number)) for number in range(1, PLAN_FILE_VERSION + 1)):
        raise InvalidInputError(
            f'expected an object with "version": 1 to {PLAN_FILE_VERSION}, found '
            f"{format_value(document if version is None else version)}"
        )
    try:
        return msgspec.convert(document, PlanFile, strict=False, str_keys=True)
    except msgspec.ValidationError as error:
        raise InvalidInputError(_describe_error(document, str(error))) from None


def _format_object(document: dict[str, Any], indent: str) -> str:
    members, inner = [], indent + "  "
    for key, value in document.items():
        if key == "schedule":
            text = _format_object(value, inner)
        elif isinstance(value, list) and value:
            text = f"[\n{inner}  " + f",\n{inner}  ".join(map(json.dumps, value)) + f"\n{inner}]"
        else:
            text = json.dumps(value)
        members.append(f'{inner}"{key}": {text}')
    return "{\n" + ",\n".join(members) + f"\n{indent}}}"


def format_plan_file(plan_file: PlanFile, schedule: dict[str, object]) -> str:
    """Return JSON with one entry on each line, and with `schedule` as its last table."""
    document = msgspec.to_builtins(plan_file) | {"schedule": msgspec.to_builtins(schedule)}
    return _format_object(document, "") + "\n"
