"""Merges results documents, so that independent shots pool and no shot counts twice.

Runs of one configuration with one seed and batch size repeat each other's shots, so only the
longest counts. A pooled result keeps its runs in `pooled_from`, where a later merge finds them.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any, cast

from qpunet.analysis.identity import Result, get_engine_version, identify_plan
from qpunet.analysis.keys import BASIS_KEY, DIGEST_KEYS, ENGINE_KEY, SERIES_KEY, VARIANT_KEY
from qpunet.analysis.refuted_results import flag_refuted_results
from qpunet.analysis.rounding import create_value_unifier
from qpunet.analysis.rows import (
    LABEL_SEPARATOR,
    Row,
    build_row,
    count_impossible_shots,
    find_estimate_conflict,
    get_own_estimate,
    group_by,
    read_rate,
    unite_series,
)
from qpunet.spec.aliases import Document
from qpunet.spec.batches import Tally, combine_digests
from qpunet.spec.estimates import CONFLICT
from qpunet.spec.result_schema import RATE_SUFFIXES, ConfigurationResult
from qpunet.spec.results import add_second_figures, build_accuracy, build_sweep_results
from qpunet.spec.states import FINAL_STATES
from qpunet.support.errors import InvalidInputError

_BATCH_SIZE_KEYS = ("batch_size", "stream_batch_size")
_ESTIMATE_FIGURE_KEYS = tuple(
    key + suffix
    for key in ("logical_error_rate", "confidence_interval")
    for suffix in RATE_SUFFIXES
)
_SUMMED_KEYS = ("requested_shots", "committed_shots", "reused_shots", "committed_batches")
_MEASURED_SUFFIXES = ("_per_shot", "_occupancy", "stall_time_s", "detection_fraction")


def _list_runs(result: Result) -> Iterator[Document]:
    """Yield the unpooled runs of `result`.

    Its plan is that of the first run. The plans of the others differ only in `_BATCH_SIZE_KEYS`.
    """
    for index, run in enumerate(result.get("pooled_from", [result])):
        plan = result["plan"]
        if plan and index > 0:
            plan = {key: plan[key] for key in plan if key not in _BATCH_SIZE_KEYS}
            plan |= {key: run[key] for key in _BATCH_SIZE_KEYS if key in run}
        fields = {key: run[key] for key in run if key not in _BATCH_SIZE_KEYS}
        yield fields | {"plan": plan, ENGINE_KEY: get_engine_version(result)}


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
    first = runs[0]
    counts = {**build_accuracy(tally, len(tally.observable_errors), first["rounds"], first["plan"])}
    if "impossible_fraction" in first and (kept_shots := tally.shot_count - tally.discards):
        counts |= {
            "outcome_counts": _add_counts(run["outcome_counts"] for run in runs) or None,
            "measurement_counts": tally.measurement_counts or None,
            "impossible_fraction": tally.impossible_shots / kept_shots,
        }
    return counts | {key: sum(run.get(key, 0) for run in runs) for key in _SUMMED_KEYS}


def _pool_runs(runs: Sequence[Result]) -> Document:
    """Return the result of the shots of `runs`, which have one plan and different streams."""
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
            {key: run[key] for key in run if key != "plan"}
            | {key: run["plan"][key] for key in _BATCH_SIZE_KEYS if key in (run["plan"] or ())}
            | {"index": index}
            for index, run in enumerate(runs)
        ],
    }


def _measure_progress(run: Result) -> tuple[int, bool, str, int]:
    """The digest, then a known batch size, decide between equally long runs, not their order."""
    size = (run["plan"] or {}).get("batch_size", 0)
    return run["committed_shots"], run["state"] == "completed", run["outcome_digest"] or "", size


def _identify_stream(run: Result) -> tuple[int, int]:
    """Return the seed and the batch size that key the random streams, or 0 for an unknown size."""
    size = run["parameters"].get("batch_size") or (run["plan"] or {}).get("stream_batch_size")
    return run["parameters"]["seed"], size or 0


def _may_have_stream(run: Result, stream: tuple[int, int]) -> bool:
    """Before engine 4, a default size is only known to be a power of 2, and at least the plan's."""
    seed, size = stream
    is_default = size.bit_count() == 1 and size >= (run["plan"] or {}).get("batch_size", 1)
    return is_default and _identify_stream(run) == (seed, 0)


def _list_independent_runs(longest: Mapping[tuple[int, int], Result]) -> list[Result]:
    """Return those of the `longest` runs of each stream that cannot repeat each other's shots."""
    runs: dict[tuple[int, int], Result] = {}
    for stream in sorted(longest, key=lambda s: (_measure_progress(longest[s]), s), reverse=True):
        run = longest[stream]
        if run["committed_shots"] and not any(
            _may_have_stream(run, other) or _may_have_stream(runs[other], stream)
            for other in runs
            if other[0] == stream[0]
        ):
            runs[stream] = run
    # A JSON tool that holds numbers as doubles rounds a large seed, which gives no new shots.
    by_shots = {(float(s[0]), s[1], runs[s]["outcome_digest"]): runs[s] for s in sorted(runs)}
    return [*by_shots.values()]


def _pool_states(runs: Sequence[Result], is_active: bool) -> Document:
    """Return the `state` and `reason` of the pool of `runs`. A failure is never hidden."""
    states = {run["state"] for run in runs} | ({"running"} if is_active else set())
    reasons = (f"seed {r['parameters']['seed']}: {r['reason']}" for r in runs if r["reason"])
    incomplete_states = ("failed", "running", "cancelled", "superseded")
    return {
        "state": next((s for s in incomplete_states if s in states), max(states)),
        "reason": ("; ".join(reasons) or None) if len(runs) > 1 else runs[0]["reason"],
    }


def _choose_estimate(runs: Sequence[Result], merged: Result) -> Document | None:
    """Return the tightest estimate, unless a conflict, the shots or another estimate refute it."""
    estimates = [*filter(None, map(get_own_estimate, runs))]
    if conflicts := [estimate for estimate in estimates if estimate["state"] == CONFLICT]:
        return min(conflicts, key=lambda estimate: estimate["reason"] or "")
    by_rate = {rate: estimate for estimate in estimates if (rate := read_rate(estimate))}
    if not by_rate:
        return merged.get("estimate") or next(filter(None, (r.get("estimate") for r in runs)), None)
    tightest = min(by_rate, key=lambda rate: (rate.width, rate))
    reason = find_estimate_conflict(merged, tightest)
    for other in sorted(by_rate):
        lower, higher = sorted((tightest, other))
        # The intervals stay apart with doubled logarithmic margins, which is about 4 sigma.
        if lower.value and higher.low**2 / higher.value > lower.high**2 / lower.value:
            reason = reason or f"two estimates give {lower.value:.2e} and {higher.value:.2e}"
    conflict = dict.fromkeys(_ESTIMATE_FIGURE_KEYS) | {"state": CONFLICT, "reason": reason}
    return by_rate[tightest] | (conflict if reason else {})


def _get_counts(run: Result) -> tuple[object, ...]:
    return run["outcome_digest"], run["errors"], run["discards"]


def _is_copy(run: Result, other: Result) -> bool:
    """Return whether two runs hold the same computed batches, as a sweep and its saved file do."""
    has_same_source = bool(run.get("source")) and run["source"] == other.get("source")
    if run["committed_shots"] != other["committed_shots"]:
        return has_same_source
    is_reused = bool(run.get("reused_shots") or other.get("reused_shots"))
    return (has_same_source or is_reused) and _get_counts(run) == _get_counts(other)


def _has_copied_estimate(run: Result, other: Result) -> bool:
    """A rerun reuses the shots of a result whose estimate is disputed, but not the wrong run."""
    rates = [(result.get("estimate") or {}).get("logical_error_rate") for result in (run, other)]
    has_same_source = bool(run.get("source")) and run["source"] == other.get("source")
    return _is_copy(run, other) and (has_same_source or rates[0] == rates[1])


def _flag_copies(run: Result, runs: Sequence[Result]) -> Result:
    """A file that was saved before a dispute lacks its flag."""
    for other in runs:
        if other.get("disputed") and _is_copy(run, other):
            run = {**run, "disputed": True, "reason": other["reason"]}
        if (other.get("estimate") or {}).get("disputed") and _has_copied_estimate(run, other):
            run = {**run, "estimate": other["estimate"]}
    return run


def _flag_contradictions(runs: Sequence[Result]) -> list[Result]:
    """Equal configurations have equal shots, so complete runs with other digests are disputed."""

    def identify_shots(run: Result) -> str:
        parameters = {k: v for k, v in run["parameters"].items() if k not in ("label", SERIES_KEY)}
        return repr((sorted(parameters.items()), _identify_stream(run), run["committed_shots"]))

    complete = [run for run in runs if run["state"] == "completed" and _identify_stream(run)[1]]
    contradicted = {
        id(run)
        for group in group_by(complete, identify_shots)
        if len({run["outcome_digest"] for run in group}) > 1
        for run in group
    }
    flag = {"disputed": True, "reason": "two merged runs of this seed have different shots"}
    return [{**run, **flag} if id(run) in contradicted else run for run in runs]


def _select_undisputed(runs: Sequence[Result]) -> Sequence[Result]:
    """Return the `runs` that nothing disputes, or all of them if there is none."""
    flagged = [r for r in runs if r.get("disputed") or (r.get("estimate") or {}).get("disputed")]
    runs = [_flag_copies(run, flagged) for run in runs]
    runs = _flag_contradictions([run for run in runs if not run.get("disputed")]) or runs
    return [run for run in runs if not run.get("disputed")] or runs


def _merge_runs(runs: Sequence[Result], declarations: Document) -> Document:
    """Pool the longest undisputed run of each stream, with one estimate and `declarations`."""
    runs = _select_undisputed(runs)
    by_progress = sorted(runs, key=_measure_progress)
    longest = {_identify_stream(run): run for run in by_progress}
    counted = _list_independent_runs(longest)
    merged = _pool_runs(counted) if len(counted) > 1 else dict((counted or by_progress)[-1])
    merged["estimate"] = _choose_estimate(runs, merged)
    if counted:
        is_active = any(run["state"] not in FINAL_STATES for run in longest.values())
        merged |= _pool_states(counted, is_active)
    for result in (merged, *merged.get("pooled_from", ())):
        result |= {
            "estimate": merged["estimate"],
            "parameters": result["parameters"] | declarations,
        }
        result |= add_second_figures(result, result["mean_duration_s"])
    return merged


def _unite_declarations(rows: Sequence[Row]) -> Document:
    """Return the parameters that keep the labels, the series and the declared basis of `rows`."""
    labels = sorted({label for row in rows for label in row.labels})
    declarations = {"label": LABEL_SEPARATOR.join(labels) or None, SERIES_KEY: unite_series(rows)}
    bases = {row.results[0]["parameters"].get(BASIS_KEY) for row in rows} - {None}
    return declarations | ({BASIS_KEY: bases.pop() if len(bases) == 1 else None} if bases else {})


def _pool_rows(rows: Sequence[Row]) -> Row:
    """Return one row for `rows`, which have one identity."""
    if len(rows) == 1:
        return rows[0]
    sources = tuple(row.results[0] for row in rows)
    runs = [run for source in sources for run in _list_runs(source)]
    merged = _merge_runs(runs, _unite_declarations(rows))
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


def _name_decoder_versions(rows: list[Row]) -> Iterator[Row]:
    """Add the version to `decoder` where `rows` have several, which makes each another decoder."""
    versions = {row: row.results[0].get("decoder_version") for row in rows}
    for group in group_by(rows, lambda row: row.results[0]["decoder"]):
        has_several = len({versions[row] for row in group} - {None}) > 1
        for row in group:
            name = f"{row.parameters['decoder']} {versions[row]}"
            yield _set_parameter(row, "decoder", name) if has_several and versions[row] else row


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
    rows = [*map(build_row, results)]
    unify_values = create_value_unifier(rows)
    groups = group_by(map(unify_values, rows), lambda row: row.identity)
    rows = [unify_values(_pool_rows(group)) for group in groups]
    requests = group_by(rows, lambda row: row.identify_settings([ENGINE_KEY]))
    # Only the newest engine can still plan a configuration.
    version = max((row.parameters[ENGINE_KEY] or 0 for row in rows), default=0) or None
    rows = [
        row if row.parameters[ENGINE_KEY] else _set_parameter(row, ENGINE_KEY, version)
        for request in requests
        for row in _attach_empty_rows(request)
    ]
    return _number_variants(sorted(_name_decoder_versions(rows), key=lambda row: row.index))


def _build_merged_result(index: int, row: Row) -> ConfigurationResult:
    (result,) = row.results
    variant = {VARIANT_KEY: row.parameters[VARIANT_KEY]} if VARIANT_KEY in row.parameters else {}
    merged = {**result, "index": index, "parameters": result["parameters"] | variant}
    return cast(ConfigurationResult, merged)


def merge_results(documents: Sequence[Mapping[str, Any]], name: str | None = None) -> Document:
    """Return one results document with each distinct result of `documents`, renumbered."""
    if not documents:
        raise InvalidInputError("there are no results to merge")
    for document in documents:
        if not (isinstance(document, Mapping) and "configurations" in document):
            raise InvalidInputError(
                f"merge got a {type(document).__name__}: expected one Results for each argument"
            )
    documents = [*map(flag_refuted_results, documents)]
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
    return {**merged, "merged_from": list(sources.values())}
