"""Results as sinter's statistics and CSV."""

import hashlib
import json
from collections import Counter
from collections.abc import Mapping
from typing import Any

import sinter

from qpunet.analysis.identity import Result, get_engine_version
from qpunet.analysis.keys import ENGINE_KEY, SERIES_KEY
from qpunet.analysis.rows import count_impossible_shots

_MAX_OUTCOME_COUNT = 1024
_MAX_FIELD_LENGTH = 131_072
"""sinter reads with Python's `csv`, which refuses a field of more than 128 KiB."""


def _build_custom_counts(result: Result) -> Counter[str]:
    shot_count = result["committed_shots"]
    counts = Counter(
        detection_events=result["detection_events"],
        ebits=round((result["ebits_per_shot"] or 0) * shot_count),
        attempts=round((result["attempts_per_shot"] or 0) * shot_count),
        expired_pairs=round((result["expired_pairs_per_shot"] or 0) * shot_count),
        erased_pairs=round((result.get("erased_pairs_per_shot") or 0) * shot_count),
        duration_us=round((result["mean_duration_s"] or 0) * shot_count * 1e6),
    )
    counts["impossible_shots"] = count_impossible_shots(result)
    outcomes = {f"outcome_{bits}": n for bits, n in (result.get("outcome_counts") or {}).items()}
    outcomes |= {f"M{i}_ones": n for i, n in enumerate(result.get("measurement_counts") or ())}
    if len(outcomes) <= _MAX_OUTCOME_COUNT:
        counts.update(outcomes)
    observables = Counter({f"L{i}_errors": n for i, n in enumerate(result["observable_errors"])})
    return (
        counts + observables
        if _measure_field(counts + observables) <= _MAX_FIELD_LENGTH
        else +counts
    )


def _measure_field(value: object) -> int:
    return len(json.dumps(value, separators=(",", ":")))


def _shorten_metadata(metadata: dict[str, Any]) -> None:
    """Replace the longest values by their digests, until `metadata` fits one field."""
    if _measure_field(metadata) <= _MAX_FIELD_LENGTH:
        return
    for key in sorted(metadata, key=lambda key: -_measure_field(metadata[key])):
        metadata[key] = f"sha256:{_hash_json(metadata[key])}"
        if _measure_field(metadata) <= _MAX_FIELD_LENGTH:
            return


def _build_row(result: Result, snapshot_digest: str) -> sinter.TaskStats:
    metadata = result["parameters"] | {ENGINE_KEY: get_engine_version(result)}
    metadata.pop(SERIES_KEY, None)
    if "decoder_version" in result:
        metadata["decoder_version"] = result["decoder_version"]
    if result["state"] in ("refused", "failed"):
        metadata |= {"state": result["state"], "reason": result["reason"]}
    if "impossible_fraction" in result:
        metadata["errors_are"] = "impossible_shots"
    _shorten_metadata(metadata)
    cpu_ns = sum(cost for key, cost in result["costs"].items() if key.endswith("_cpu_ns"))
    return sinter.TaskStats(
        strong_id=_hash_json([snapshot_digest, metadata, result["decoder"]]),
        decoder=result["decoder"],
        json_metadata=metadata,
        shots=result["committed_shots"],
        errors=result["errors"] + count_impossible_shots(result),
        discards=result["discards"],
        seconds=cpu_ns / 1e9,
        custom_counts=_build_custom_counts(result),
    )


def _hash_json(document: object) -> str:
    return hashlib.sha256(json.dumps(document, sort_keys=True).encode()).hexdigest()


def build_task_stats(results: Mapping[str, Any]) -> list[sinter.TaskStats]:
    """Return one row for each distinct configuration of a results document.

    sinter adds rows that have one `strong_id`, but equal configurations have the same shots. So
    only the one with most shots gets a row, and the ID covers the sweep and its progress.
    """
    configurations = results["configurations"]
    progress = [(result["committed_shots"], result["outcome_digest"]) for result in configurations]
    snapshot_digest = _hash_json([results["sweep_id"], results["name"], progress])
    rows: dict[str, sinter.TaskStats] = {}
    undisputed = (result for result in configurations if not result.get("disputed"))
    for row in (_build_row(result, snapshot_digest) for result in undisputed):
        rows[row.strong_id] = max(rows.get(row.strong_id, row), row, key=lambda stats: stats.shots)
    return list(rows.values())


def format_csv(results: Mapping[str, Any]) -> str:
    """Return a results document as the CSV that `sinter plot` and `sinter combine` read."""
    lines = [sinter.CSV_HEADER, *(row.to_csv_line() for row in build_task_stats(results))]
    return "\n".join(lines) + "\n"
