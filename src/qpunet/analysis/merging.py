"""Merges results documents, so that independent shots pool and no shot counts twice.

Runs of one configuration with one seed repeat each other's shots, so only the longest counts. A
pooled result keeps its runs in `pooled_from`, which lets a later merge recognise them.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from qpunet.analysis.dimensions import DEFAULT_PARAMETERS, SAMPLING_KEYS
from qpunet.analysis.rows import Result, count_impossible_shots, identify_values, read_rate
from qpunet.errors import InvalidInputError
from qpunet.spec.aliases import Document
from qpunet.spec.batches import Tally, combine_digests
from qpunet.spec.results import build_accuracy, build_sweep_results

VARIANT_KEY = "plan.variant"
"""Tells apart results with equal parameters and different plans, such as those of two versions."""

_SUMMED_KEYS = ("requested_shots", "committed_shots", "reused_shots", "committed_batches")
_MEASURED_SUFFIXES = ("_per_shot", "_occupancy", "stall_time_s", "detection_fraction")


def _list_runs(results: Mapping[str, Any]) -> Iterator[Document]:
    """Yield each unpooled result with its `source`, and with defaults for absent parameters."""
    for result in results["configurations"]:
        source = {"sweep_id": results["sweep_id"], "index": result["index"]}
        for run in result.get("pooled_from", [result]):
            parameters = run["parameters"] | DEFAULT_PARAMETERS | run["parameters"]
            yield {"source": source, "plan": result["plan"], **run, "parameters": parameters}


def _identify_configuration(run: Result) -> Hashable:
    """Names and sample sizes do not matter. The seed does if it chooses the cut."""
    parameters = run["parameters"]
    keys = sorted(
        key
        for key, value in parameters.items()
        if value is not None
        and key not in ("label", "circuit", "plan.file")
        and not key.startswith(SAMPLING_KEYS)
    )
    if parameters["plan.partition"] == "random":
        keys.append("seed")
    return (*keys, *identify_values(parameters, keys))


def _identify_plan(run: Result) -> Hashable:
    faults = (f"{count:.9g}" for count in run["plan"]["expected_faults"].values())
    return run["decoder"], run["plan"]["ebits_per_shot"], run["remote_gate_count"], *faults


def _pool_measurements(parts: Sequence[Result], shot_counts: Sequence[int]) -> Document:
    """Return the first of `parts` with each mean, minimum and maximum taken over all of them."""
    pooled = dict(parts[0])
    for key, first in parts[0].items():
        values = [part.get(key) for part in parts]
        if not isinstance(first, float) or None in values:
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
        "pooled_from": [{key: run[key] for key in run if key != "plan"} for run in runs],
    }


def _merge_runs(runs: Sequence[Result]) -> Document:
    """Pool the longest run of each seed, and keep the tightest estimate and every label."""
    by_progress = sorted(runs, key=lambda r: (r["committed_shots"], r["state"] == "completed"))
    by_seed = {run["parameters"]["seed"]: run for run in by_progress if run["committed_shots"]}
    longest_runs = [by_seed[seed] for seed in sorted(by_seed)]
    merged = _pool_runs(longest_runs) if len(longest_runs) > 1 else dict(by_progress[-1])
    estimates = {rate.width: r["estimate"] for r in runs if (rate := read_rate(r.get("estimate")))}
    if estimates:
        merged["estimate"] = estimates[min(estimates)]
    labels = (name for run in runs for name in (run["parameters"]["label"] or "").split(" | "))
    label = " | ".join(dict.fromkeys(filter(None, labels))) or None
    for result in (merged, *merged.get("pooled_from", ())):
        result |= {
            "estimate": merged.get("estimate"),
            "parameters": result["parameters"] | {"label": label},
        }
    return merged


def _merge_configuration(runs: Sequence[Result]) -> list[Document]:
    """Return a result for each plan that has shots, or else one without shots."""
    by_plan = defaultdict(list)
    for run in runs:
        if run["committed_shots"]:
            by_plan[_identify_plan(run)].append(run)
    return [*map(_merge_runs, by_plan.values() or [runs])]


def merge_results(documents: Sequence[Mapping[str, Any]], name: str | None = None) -> Document:
    """Return one results document with each distinct configuration of `documents`, renumbered."""
    if not documents:
        raise InvalidInputError("there are no results to merge")
    by_configuration = defaultdict(list)
    for run in (run for document in documents for run in _list_runs(document)):
        run["parameters"].pop(VARIANT_KEY, None)
        by_configuration[_identify_configuration(run)].append(run)
    variant_lists = [*map(_merge_configuration, by_configuration.values())]
    has_variants = any(len(variants) > 1 for variants in variant_lists)
    configurations: list[Document] = []
    for variants in variant_lists:
        for variant, result in enumerate(variants, start=1):
            if has_variants:
                result["parameters"][VARIANT_KEY] = variant
            configurations.append(result | {"index": len(configurations)})
    sources = {
        (source["sweep_id"], source["name"]): {key: source[key] for key in ("sweep_id", "name")}
        for document in documents
        for source in document.get("merged_from", [document])
    }
    name = name or " + ".join(dict.fromkeys(source_name for _, source_name in sources))
    swept_keys = dict.fromkeys(key for document in documents for key in document["swept_keys"])
    merged = build_sweep_results(None, name, list(swept_keys), configurations)
    return merged | {"merged_from": list(sources.values())}
