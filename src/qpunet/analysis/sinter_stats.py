"""Results as sinter's statistics and CSV."""

import hashlib
import json
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

import sinter


def _build_custom_counts(result: Mapping[str, Any]) -> Counter[str]:
    shot_count = result["committed_shots"]
    counts = Counter(
        detection_events=result["detection_events"],
        ebits=round((result["ebits_per_shot"] or 0) * shot_count),
        attempts=round((result["attempts_per_shot"] or 0) * shot_count),
        expired_pairs=round((result["expired_pairs_per_shot"] or 0) * shot_count),
        duration_us=round((result["mean_duration_s"] or 0) * shot_count * 1e6),
    )
    counts.update({f"L{i}_errors": count for i, count in enumerate(result["observable_errors"])})
    return +counts


def _build_row(result: Mapping[str, Any]) -> sinter.TaskStats:
    metadata = dict(result["parameters"])
    if result["state"] in ("refused", "failed"):
        metadata |= {"state": result["state"], "reason": result["reason"]}
    identity = json.dumps([metadata, result["decoder"]], sort_keys=True)
    cpu_ns = sum(cost for key, cost in result["costs"].items() if key.endswith("_cpu_ns"))
    return sinter.TaskStats(
        strong_id=hashlib.sha256(identity.encode()).hexdigest(),
        decoder=result["decoder"],
        json_metadata=metadata,
        shots=result["committed_shots"],
        errors=result["errors"],
        discards=result["discards"],
        seconds=cpu_ns / 1e9,
        custom_counts=_build_custom_counts(result),
    )


def build_task_stats(results: Iterable[Mapping[str, Any]]) -> list[sinter.TaskStats]:
    """Return one row for each distinct configuration, with its parameters as metadata.

    sinter adds rows that have one `strong_id`. Equal configurations have the same shots, so only
    the one that has committed most gets a row. `shots` is part of the ID for the same reason.
    """
    rows: dict[str, sinter.TaskStats] = {}
    for row in map(_build_row, results):
        rows[row.strong_id] = max(rows.get(row.strong_id, row), row, key=lambda stats: stats.shots)
    return list(rows.values())


def format_csv(results: Iterable[Mapping[str, Any]]) -> str:
    """Return the CSV that `sinter plot` and `sinter combine` read."""
    lines = [sinter.CSV_HEADER, *(row.to_csv_line() for row in build_task_stats(results))]
    return "\n".join(lines) + "\n"
