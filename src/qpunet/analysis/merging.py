"""Merges results documents, so that independent shots pool and no shot counts twice.

Runs of one configuration with one seed repeat each other's shots, so only the longest counts. A
pooled result keeps its runs in `pooled_from`, which lets a later merge recognise them.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

from qpunet.analysis.identity import Result, get_engine_version, identify_plan
from qpunet.analysis.keys import DIGEST_KEYS, ENGINE_KEY, VARIANT_KEY
from qpunet.analysis.rows import (
    LABEL_SEPARATOR,
    Row,
    build_row,
    count_impossible_shots,
    group_by,
    read_rate,
)
from qpunet.errors import InvalidInputError
from qpunet.spec.aliases import Document
from qpunet.spec.batches import Tally, combine_digests
from qpunet.spec.results import build_accuracy, build_sweep_results
from qpunet.spec.states import FINAL_STATES

_SUMMED_KEYS = ("requested_shots", "committed_shots", "reused_shots", "committed_batches")
_MEASURED_SUFFIXES = ("_per_shot", "_occupancy", "stall_time_s", "detection_fraction")


def _list_runs(result: Result) -> Iterator[Document]:
    """Yield the unpooled runs of `result`."""
    for run in result.get("pooled_from", [result]):
        yield {**run, "plan": result["plan"], ENGINE_KEY: get_engine_version(result)}


def _pool_measurements(parts: Sequence[Result], shot_counts: Sequence[int]) -> Document:
    """Return the first of `parts` with each mean, minimum and maximum taken over all of them."""
    pooled = dict(parts[0])
    for key in parts[0]:
        values = [part.get(key) for part in parts]
        if not all(isinstance(value, int | float) for value in values) or len(set(values)) == 1:
            continue
        if key.startswith(("min_", "max_")):
            pooled[key] = (min if key.startswith("min_") else max)(part[key] for part in parts)
        elif key.startswith("mean_") or key.endswith(_MEASURED_SUFFIXES):
            products = (part[key] * count for part, count in zip(parts, shot_counts, strict=True))
            pooled[key] = sum(products) / sum(shot_counts)
    return pooled


def _add_counts(tables: Iterable[Mapping[str, int] | None]) -> dict[str, int]:
    total = Counter[str]()
    for table in tables:
        total.update(table)
    return dict(sorted(total.items()))


def _pool_counts(runs: Sequence[Result]) -> Document:
    tally = Tally()
    for run in runs:
        tally = tally.merge(
            Tally(
                run["committed_shots"],
                run["discards"],
                run["errors"],
                run["observable_errors"],
                [run["detection_events"]],
                measurement_counts=run.get("measurement_counts") or [],
                impossible_shots=count_impossible_shots(run),
            )
        )
    counts = build_accuracy(tally, len(tally.observable_errors), runs[0]["rounds"])
    if "impossible_fraction" in runs[0] and (kept_shots := tally.shot_count - tally.discards):
        counts |= {
            "outcome_counts": _add_counts(run["outcome_counts"] for run in runs) or None,
            "measurement_counts": tally.measurement_counts or None,
            "impossible_fraction": tally.impossible_shots / kept_shots,
        }
    return counts | {key: sum(run.get(key, 0) for run in runs) for key in _SUMMED_KEYS}


def _pool_runs(runs: Sequence[Result]) -> Document:
    """Return the result of the shots of `runs`, which have one plan and different seeds."""
    shot_counts = [run["committed_shots"] for run in runs]
    pooled = _pool_measurements(runs, shot_counts) | _pool_counts(runs)
    for level in ("qpus", "links"):
        entries = zip(*(run.get(level, ()) for run in runs), strict=False)
        pooled[level] = [_pool_measurements(parts, shot_counts) for parts in entries]
    seeds = [run["parameters"]["seed"] for run in runs]
    return pooled | {
        "parameters": pooled["parameters"] | {"seed": seeds, "shots": pooled["requested_shots"]},
        "outcome_digest": combine_digests(run["outcome_digest"] or "" for run in runs),
        "costs": _add_counts(run["costs"] for run in runs),
        "source": None,
        "pooled_from": [
            {key: run[key] for key in run if key != "plan"} | {"index": index}
            for index, run in enumerate(runs)
        ],
    }


def _measure_progress(run: Result) -> tuple[int, bool, str]:
    """The digest decides between equally long runs, so that their order does not."""
    return run["committed_shots"], run["state"] == "completed", run["outcome_digest"] or ""


def _merge_runs(runs: Sequence[Result], labels: Iterable[str]) -> Document:
    """Pool the longest run of each seed, and keep the tightest estimate and every label."""
    by_progress = sorted(runs, key=_measure_progress)
    by_seed = {run["parameters"]["seed"]: run for run in by_progress if run["committed_shots"]}
    # A JSON tool that holds numbers as doubles rounds a large seed, which gives no new shots.
    by_shots = {(float(s), by_seed[s]["outcome_digest"]): by_seed[s] for s in sorted(by_seed)}
    merged = _pool_runs([*by_shots.values()]) if len(by_shots) > 1 else dict(by_progress[-1])
    estimates = {
        (rate.width, rate): r["estimate"] for r in runs if (rate := read_rate(r.get("estimate")))
    }
    if estimates:
        merged["estimate"] = estimates[min(estimates)]
    states = {run["parameters"]["seed"]: run["state"] for run in by_progress}
    if by_seed and set(states.values()).difference(FINAL_STATES):
        merged["state"] = "running"
    label = LABEL_SEPARATOR.join(sorted(set(labels))) or None
    for result in (merged, *merged.get("pooled_from", ())):
        result |= {
            "estimate": merged.get("estimate"),
            "parameters": result["parameters"] | {"label": label},
        }
    return merged


def _pool_rows(rows: Sequence[Row]) -> Row:
    """Return one row for `rows`, which have one identity."""
    if len(rows) == 1:
        return rows[0]
    sources = tuple(row.results[0] for row in rows)
    runs = [run for source in sources for run in _list_runs(source)]
    merged = _merge_runs(runs, (label for row in rows for label in row.labels))
    return replace(build_row(merged | {"index": rows[0].index}), sources=sources)


def _set_parameter(row: Row, key: str, value: object) -> Row:
    return replace(row, parameters={**row.parameters, key: value})


def _number_variants(rows: list[Row]) -> list[Row]:
    """Set `VARIANT_KEY` if some of `rows` differ only in their plans, and not in a file's name."""
    names = ("plan.partition", "plan.file")
    digest_keys = [DIGEST_KEYS[name] for name in names]
    groups = group_by(
        rows, lambda r: (r.identify_settings(digest_keys), *(str(r.parameters[n]) for n in names))
    )
    if len(groups) == len(rows):
        return rows
    for group in groups:
        group.sort(key=lambda row: (identify_plan(row.results[0]) or "", row.results[0]["decoder"]))
    numbers = {row: number for group in groups for number, row in enumerate(group, start=1)}
    return [_set_parameter(row, VARIANT_KEY, numbers[row]) for row in rows]


def _attach_empty_rows(rows: Sequence[Row]) -> Iterator[Row]:
    """`rows` have equal settings. Those that add nothing become sources of the newest other one."""
    kept = [row for row in rows if row.results[0]["committed_shots"] or row.measured_point]
    kept = kept or [row for row in rows if row.routing] or [rows[0]]
    *others, newest = sorted(kept, key=lambda row: row.parameters[ENGINE_KEY] or 0)
    empty = tuple(source for row in rows if row not in kept for source in row.sources)
    yield from others
    yield replace(newest, sources=newest.sources + empty) if empty else newest


def build_pooled_rows(results: Iterable[Result]) -> list[Row]:
    """Return a row for each identity among `results`, under the index of its first result."""
    rows = [*map(_pool_rows, group_by(map(build_row, results), lambda row: row.identity))]
    requests = group_by(rows, lambda row: row.identify_settings([ENGINE_KEY]))
    # Only the newest engine can still plan a configuration.
    version = max((row.parameters[ENGINE_KEY] or 0 for row in rows), default=0) or None
    rows = [
        row if row.parameters[ENGINE_KEY] else _set_parameter(row, ENGINE_KEY, version)
        for request in requests
        for row in _attach_empty_rows(request)
    ]
    return _number_variants(sorted(rows, key=lambda row: row.index))


def _build_merged_result(index: int, row: Row) -> Document:
    (result,) = row.results
    variant = {VARIANT_KEY: row.parameters[VARIANT_KEY]} if VARIANT_KEY in row.parameters else {}
    return {**result, "index": index, "parameters": result["parameters"] | variant}


def merge_results(documents: Sequence[Mapping[str, Any]], name: str | None = None) -> Document:
    """Return one results document with each distinct result of `documents`, renumbered."""
    if not documents:
        raise InvalidInputError("there are no results to merge")
    runs = (
        {
            "source": {"sweep_id": document["sweep_id"], "index": result["index"]},
            **run,
            "parameters": {k: v for k, v in run["parameters"].items() if k != VARIANT_KEY},
        }
        for document in documents
        for result in document["configurations"]
        for run in _list_runs(result)
    )
    rows = build_pooled_rows(run | {"index": index} for index, run in enumerate(runs))
    configurations = [_build_merged_result(*entry) for entry in enumerate(rows)]
    sources = {
        (source["sweep_id"], source["name"]): {key: source[key] for key in ("sweep_id", "name")}
        for document in documents
        for source in document.get("merged_from", [document])
    }
    name = name or " + ".join(dict.fromkeys(source_name for _, source_name in sources))
    swept_keys = dict.fromkeys(key for document in documents for key in document["swept_keys"])
    merged = build_sweep_results(None, name, list(swept_keys), configurations)
    return merged | {"merged_from": list(sources.values())}
