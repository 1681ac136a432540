"""The curves that a page can draw against each key, so that the page itself groups nothing."""

from collections.abc import Sequence

from qpunet.analysis.formatting import MISSING, shorten_key
from qpunet.analysis.keys import (
    BASIS_KEY,
    DISTANCE_KEY,
    ENGINE_KEY,
    SIZE_KEYS,
    USED_DECODER_KEY,
    VARIANT_KEY,
    list_setting_keys,
)
from qpunet.analysis.naming import summarize_values
from qpunet.analysis.plan_changes import list_plan_changes
from qpunet.analysis.rows import Row, group_by, is_function
from qpunet.analysis.series import group_along_key, split_by_size
from qpunet.spec.aliases import Document
from qpunet.spec.series import CONTINUOUS_KEYS

_CAPACITY_KEYS = ("network.qpu_count", "network.data_qubits")
_UNPLOTTED_KEYS = (ENGINE_KEY, USED_DECODER_KEY, VARIANT_KEY)


def _list_size_keys(key: str) -> list[str]:
    """Return the keys that may change along a curve against `key`."""
    keys: Sequence[str] = ()
    if key == DISTANCE_KEY:
        keys = SIZE_KEYS
    elif key in _CAPACITY_KEYS:
        keys = (
            *_CAPACITY_KEYS,
            "plan.partition_digest",
            "plan.file_digest",
            "network.topology_digest",
        )
    elif key.startswith("circuit.") and key != BASIS_KEY:
        keys = ["circuit.digest"]
    return [other for other in keys if other != key]


def _trace_curves(rows: Sequence[Row], key: str) -> list[list[Row]]:
    """Return the curves against `key`. A row that continues no other is a curve by itself."""
    size_keys = _list_size_keys(key)
    has_position = [row for row in rows if not size_keys or row.settings[key] is not None]
    curves = []
    seed_keys = ["seed"] * (key == "plan.partition")  # Only a random partition has that setting.
    free_keys = [*size_keys, *seed_keys, *list_setting_keys(key)]
    for group in group_along_key(has_position, key, free_keys):
        for series in split_by_size(group, key, size_keys):
            points = group_by(series, lambda row: str(row.parameters.get(key)))
            curves.append([point[0] for point in points if len(point) == 1])
    traced = {row for curve in curves for row in curve}
    curves += [[row] for row in rows if row not in traced]
    order = {row: index for index, row in enumerate(rows)}
    curves = [sorted(curve, key=order.__getitem__) for curve in curves if curve]
    return sorted(curves, key=lambda curve: order[curve[0]])


def _describe_curve(curve: Sequence[Row], key: str) -> str:
    """A label or a circuit's name explains itself, and any other value needs its key."""
    if key == "label":
        return ", ".join(sorted(set.intersection(*(set(row.labels) for row in curve))))
    if (text := summarize_values(curve, key)) == MISSING:
        return ""
    return text if key == "circuit" else f"{shorten_key(key)}={text}"


def _describe_missing_value(curve: Sequence[Row], key: str) -> str:
    """Name a curve whose rows share no value of `key`. Each row may still have its own label."""
    labelled = [row for row in curve if key == "label" and row.labels]
    return summarize_values(labelled, key) if labelled else f"no {shorten_key(key)}"


def _name_curves(curves: Sequence[Sequence[Row]], keys: Sequence[str]) -> dict[str, list[str]]:
    """Return each curve's text for the keys that tell curves apart.

    The text of a key that adds no distinction joins that of the key which determines it.
    """
    columns = {key: [_describe_curve(curve, key) for curve in curves] for key in keys}
    counts = {key: len(set(column)) for key, column in columns.items()}
    texts_by_key: dict[str, list[str]] = {}
    names: list[tuple[str, ...]] = [()] * len(curves)
    for key in sorted(keys, key=lambda k: (k != DISTANCE_KEY, counts[k], k != "label")):
        column = columns[key]
        if not is_function(zip(names, column, strict=True)):
            texts_by_key[key] = [
                text or _describe_missing_value(curve, key)
                for curve, text in zip(curves, column, strict=True)
            ]
            names = [(*name, text) for name, text in zip(names, column, strict=True)]
        elif counts[key] > 1:
            owners = [
                k for k in texts_by_key if is_function(zip(texts_by_key[k], column, strict=True))
            ]
            if owners and owners[0] != "label":
                pairs = zip(texts_by_key[owners[0]], column, strict=True)
                texts_by_key[owners[0]] = [", ".join(filter(None, pair)) for pair in pairs]
    return texts_by_key


def _build_axis(rows: Sequence[Row], key: str, varying_keys: Sequence[str]) -> Document:
    curves = _trace_curves(rows, key)
    texts_by_key = _name_curves(curves, [other for other in varying_keys if other != key])
    changes = [c for v in curves if key in CONTINUOUS_KEYS for c in list_plan_changes(v, key)]
    return {
        "key": key,
        "naming_keys": list(texts_by_key),
        "curves": [
            {
                "values": {name: texts[index] for name, texts in texts_by_key.items()},
                "indices": [row.index for row in curve],
            }
            for index, curve in enumerate(curves)
        ],
        "plan_changes": [
            {"before": c.before.index, "after": c.after.index, "note": f"the plan changes {c}"}
            for c in changes
        ],
    }


def build_axes(rows: Sequence[Row], varying_keys: Sequence[str]) -> list[Document]:
    """Return the curves against each of `varying_keys`, the most informative axis first."""

    def score_axis(axis: Document) -> tuple[bool, int, bool]:
        key, length = axis["key"], max(len(curve["indices"]) for curve in axis["curves"])
        is_numeric = key in CONTINUOUS_KEYS or type(rows[0].parameters.get(key)) in (int, float)
        is_preferred = is_numeric and length > 1 and not key.startswith(("plan.", "seed"))
        return is_preferred, length, key in (*CONTINUOUS_KEYS, "label")

    keys = [key for key in varying_keys if key not in _UNPLOTTED_KEYS]
    return sorted((_build_axis(rows, k, varying_keys) for k in keys), key=score_axis, reverse=True)
