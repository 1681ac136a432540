"""Short text for values in tables and plots."""

import functools
import itertools
import json
import math
import zlib
from collections.abc import Mapping, Sequence
from typing import Any

from qpunet.spec.units import format_time, parse_time

MISSING = "-"

_TIME_SUFFIXES = ("_time", "t1", "t2", "cutoff", "deadline", "max_duration", "_s")
_SWITCH_ONLY_KEYS = ("analyzer_count", "reconfiguration_time")
_MAX_LIST_TEXT_LENGTH = 24
_MAX_DESCRIPTION_LENGTH = 80
_MAX_LISTED_COUNT = 8
_DIGEST_LENGTH = 12
_CPU_TIME_UNITS = ((3600, "hours"), (60, "minutes"), (1, "seconds"))


def make_printable(text: str) -> str:
    """Escape control characters, so that another user's text cannot drive a terminal."""
    return "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def format_number(value: float) -> str:
    """Format a count or a mean, with at least four significant digits."""
    return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"


def format_rate(rate: float | None) -> str:
    """Format a probability, or a rate below 1, in scientific notation."""
    if rate is None:
        return MISSING
    return f"{rate:.2e}".replace("e-0", "e-") if 0 < rate < 1 else format_number(rate)


def format_cpu_time(seconds: float | None) -> str:
    """Format an expected cost to two significant digits."""
    if seconds is None:
        return MISSING
    scale, unit = next(entry for entry in _CPU_TIME_UNITS if max(seconds, 2) >= 2 * entry[0])
    return f"{format_number(float(f'{seconds / scale:.2g}'))} core-{unit}"


def is_time_key(key: str) -> bool:
    """Return whether the numbers of the figure or parameter `key` are seconds."""
    return key.endswith(_TIME_SUFFIXES)


def format_figure(key: str, value: Any) -> str:
    """Format a figure of the results. The suffix of `key` says whether it is a time or a rate."""
    if value is None:
        return MISSING
    if isinstance(value, Mapping):
        return ", ".join(f"{k.replace('_', ' ')} {format_figure(k, v)}" for k, v in value.items())
    if isinstance(value, bool) or not isinstance(value, int | float):
        return make_printable(str(value))
    if key.endswith("error_rate"):
        return format_rate(value)
    return format_time(value) if is_time_key(key) else format_number(value)


def _describe_items(key: str, items: Sequence[Any], is_complete: bool) -> str:
    """Return the links, or the indices, of the list `key`, or else their number."""
    is_link = key in ("network.topology", "link.override")
    if is_complete:
        return " ".join("-".join(map(str, item)) if is_link else str(item) for item in items)
    noun = "link" if is_link else "QPU" if key == "qpu.override" else "detector"
    return f"{len(items):,} {noun}{'s' * (len(items) != 1)}"


def _describe_settings(entry: Mapping[str, Any], omitted_keys: Sequence[str]) -> str:
    values = {k: float(v) if type(v) is int else v for k, v in entry.items()}
    return describe_parameters(values, [key for key in values if key not in omitted_keys])


def _describe_ranges(indices: Sequence[int]) -> str:
    """Return a text such as `0..3,8,9`."""
    runs = itertools.groupby(enumerate(sorted(indices)), lambda entry: entry[1] - entry[0])
    ranges = ([str(index) for _, index in run] for _, run in runs)
    return ",".join(f"{r[0]}..{r[-1]}" if len(r) > 2 else ",".join(r) for r in ranges)


def _describe_switches(switches: Sequence[Mapping[str, Any]], is_complete: bool) -> str:
    """Return a text such as `2 analyzers, 1 ms on 0..3 4..7`, or `... on 2 switches`."""

    def describe_switch(switch: Mapping[str, Any]) -> str:
        count, seconds = switch.get("analyzer_count"), switch.get("reconfiguration_time")
        parts = [
            count and f"{count} analyzer{'s' * (count != 1)}",
            seconds and _format_exact_time(seconds),
            _describe_settings(switch, ("qpus", *_SWITCH_ONLY_KEYS)),
        ]
        return ", ".join(filter(None, parts))

    texts = []
    for text, group in itertools.groupby(switches, describe_switch):  # Their order matters.
        ranges = [_describe_ranges(switch.get("qpus") or ()) or "all QPUs" for switch in group]
        count_text = f"{len(ranges):,} switch{'es' * (len(ranges) != 1)}"
        if is_complete:
            texts.append(f"{text or count_text} on {' '.join(ranges)}")
        else:
            texts.append(f"{text} on {count_text}" if text else count_text)
    return "; ".join(texts)


def _describe_list(key: str, value: Any, is_complete: bool) -> str:
    """Return a text such as `fidelity=0.9 on 0-1 2-3` or, if not complete, `... on 2 links`."""
    if key == "network.switch":
        return _describe_switches(value, is_complete)
    if key in ("link.override", "qpu.override"):
        targets: dict[str, list[Any]] = {}
        for entry in value:
            text = _describe_settings(entry, ["qpus"])
            qpus = [entry["qpus"]] if key == "link.override" else entry["qpus"]
            targets.setdefault(text, []).extend(qpus)
        return "; ".join(f"{t} on {_describe_items(key, targets[t], is_complete)}" for t in targets)
    if key in ("network.topology", "postselected_detectors"):
        return _describe_items(key, value, is_complete)
    if key == "plan.partition" and not is_complete:
        qpus = [qpu for qpu in value if qpu is not None]
        return f"{len(qpus):,} qubits on {len(set(qpus)):,} QPUs"
    runs = ((len([*run]), json.dumps(item)) for item, run in itertools.groupby(value))
    return " ".join(f"{count}x{text}" if count > 1 else text for count, text in runs)


def format_parameter(key: str, value: Any) -> str:
    """Format an input value. A summarized list has a checksum, so that no two read the same."""
    if key == "network.switch" and not value:
        return "none"
    if isinstance(value, list):
        text = json.dumps(value, separators=(",", ":"))
        if len(text) <= _MAX_LIST_TEXT_LENGTH and key != "network.switch":
            return text
        if len(description := _describe_list(key, value, True)) <= _MAX_DESCRIPTION_LENGTH:
            return description
        summary = _describe_list(key, value, False)
        if len(summary) > _MAX_DESCRIPTION_LENGTH:
            summary = f"{summary[:_MAX_DESCRIPTION_LENGTH]}..."
        return f"{summary} ({zlib.crc32(text.encode()) >> 8:06x})"
    return _format_scalar(key, value)


def _format_exact_time(seconds: float) -> str:
    if not math.isfinite(seconds):
        return str(seconds)
    unit = format_time(seconds).split()[1]
    return f"{seconds / parse_time(f'1 {unit}'):.12g} {unit}"


@functools.lru_cache(maxsize=4096, typed=True)
def _format_scalar(key: str, value: object) -> str:
    if isinstance(value, float):
        return _format_exact_time(value) if is_time_key(key) else f"{value:.12g}"
    if isinstance(value, bool):
        return json.dumps(value)
    if value is None:
        return MISSING
    return make_printable(str(value)[: _DIGEST_LENGTH if key.endswith("digest") else None])


def shorten_key(key: str) -> str:
    """Return a dotted key without its table, unless a key of `[link]` would read the same."""
    if key.startswith("network.switch.") and not key.endswith(_SWITCH_ONLY_KEYS):
        return key.removeprefix("network.")
    return key.rpartition(".")[2]


def describe_parameters(parameters: Mapping[str, Any], keys: Sequence[str]) -> str:
    """Return `key=value` for those of `keys` that have a value."""
    return ", ".join(
        f"{shorten_key(key)}={format_parameter(key, parameters[key])}"
        for key in keys
        if parameters.get(key) is not None
    )


def format_list(items: Sequence[str], separator: str = ", ") -> str:
    """Join the first of `items`, and count the others."""
    listed = separator.join(items[:_MAX_LISTED_COUNT])
    omitted_count = len(items) - _MAX_LISTED_COUNT
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed


def format_circuit_distance(distance: Mapping[str, Any]) -> str:
    """Describe a plan's `circuit_distance`, with the reason if a figure is missing."""
    before, after = (
        f"at most {distance[key]}" if distance[key] else "none" for key in ("before", "after")
    )
    reason = f" ({distance['reason']})" if distance.get("reason") else ""
    return make_printable(f"{before} before the cut, {after} after it{reason}")
