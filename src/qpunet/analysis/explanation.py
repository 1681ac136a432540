"""Explains plans in the terminal: cost, load, bottleneck and the alternatives considered."""

import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from rich.console import Group, RenderableType
from rich.text import Text

from qpunet.analysis.formatting import (
    describe_parameters,
    format_circuit_distance,
    format_cpu_time,
    format_figure,
    format_number,
    format_rate,
    make_printable,
)
from qpunet.analysis.identity import Result
from qpunet.analysis.rows import predict_cpu_seconds, sum_expected_faults
from qpunet.analysis.tables import build_table
from qpunet.spec.units import format_time

_MAX_ROW_COUNT = 16
_ORDER_DESCRIPTIONS = {
    "ready": "as requests get ready in a simulation",
    "circuit": "as in the circuit",
    "explicit": "as listed in the plan file",
}


def _describe_budget(parameters: Mapping[str, Any]) -> str:
    limits = describe_parameters(parameters, [k for k in parameters if k.startswith("budget.")])
    return f"met ({limits})" if limits else "no limits"


def _list_policy_fields(policy: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    count = policy["ordered_qpu_count"]
    yield (
        "Request order",
        f"{_ORDER_DESCRIPTIONS[policy['order']]}; QPUs that can run short of slots: {count:,}",
    )
    depth, notice = policy["borrow_depth"], format_time(policy["notice_s"])
    yield "Overtaking", f"depth {depth}, with {notice} of notice" if depth else "none"
    depth, count = policy["prefetch_depth"], policy["prefetch_timer_count"]
    limit = "on any free communication qubit" if depth == "inf" else f"depth {depth}"
    yield "Prefetching", f"{limit}; requests that may start early: {count:,}" if depth else "off"
    limit = format_time(policy["preparation_limit_s"])
    yield (
        "Preparations",
        f"up to {limit}, directly before their use"
        if policy["preparation_limit_s"]
        else "by timers only",
    )
    counts = policy["operation_timer_count"], policy["request_timer_count"]
    yield "Timers", "on operations: {:,}, on requests: {:,}".format(*counts)


def _list_summary_fields(result: Result) -> Iterator[tuple[str, str]]:
    plan, predicted = result["plan"], result["plan"]["predicted"]
    ebits, faults = format_number(result["ebits_per_shot"]), sum_expected_faults(result) or 0
    styles, sources = (format_figure(k, plan[k]) for k in ("pairs_by_style", "expected_faults"))
    if objective := plan.get("objective"):
        requested = result["parameters"]["plan.objective"]
        yield "Objective", objective + f" (instead of {requested})" * (objective != requested)
    yield "Budget", _describe_budget(result["parameters"])
    yield "Placement", f"{plan['qubit_count']:,} qubits on {plan['used_qpu_count']:,} QPUs"
    yield "Ebits per shot", f"{ebits} (pairs by style: {styles})"
    yield "Remote gates", f"{plan['remote_gate_count']:,}"
    yield "Correction bits", f"{plan['correction_bits_per_shot']:,}"
    duration, bound = predicted["mean_duration_s"], predicted["duration_lower_bound_s"]
    yield "Duration", f"{format_time(duration)} (lower bound {format_time(bound)})"
    yield "Bottleneck", plan["bottleneck"]
    if "policy" in plan and plan["ebits_per_shot"]:
        yield from _list_policy_fields(plan["policy"])
    if predicted["mean_pair_fidelity"] is not None:
        mean, lowest = predicted["mean_pair_fidelity"], predicted["min_pair_fidelity"]
        yield "Pair fidelity", f"{mean:.4f} on average, {lowest:.4f} at the lowest"
    yield "Expected faults", f"{format_number(faults)} ({sources})"
    rate = result["predicted_error_rate"]
    yield (
        "Error rate",
        "no reliable prediction" if rate is None else f"{format_rate(rate)} (predicted)",
    )
    for item in plan.get("suggestions", ()):
        setting = f"{item['key']} = {json.dumps(item['value'])}"
        yield (
            "Suggestion",
            f"{setting} predicts {format_number(item['predicted_gain'])} times fewer errors",
        )
    yield "Decoder", result["decoder"]
    if seconds := predict_cpu_seconds(result):
        yield (
            "CPU time",
            f"about {format_cpu_time(seconds)} for {result['requested_shots']:,} shots",
        )
    if distance := plan.get("circuit_distance"):
        yield "Circuit distance", format_circuit_distance(distance)


def _build_section(title: str, entries: Sequence[Mapping[str, Any]]) -> RenderableType:
    """Return a table of the first entries, with a column for each key that has a value."""
    if not entries:
        return Group()
    shown = entries[:_MAX_ROW_COUNT]
    keys = list(dict.fromkeys(key for entry in shown for key in entry if entry[key] is not None))
    headers = [key.removesuffix("_s").replace("_", " ") for key in keys]
    rows = ([format_figure(key, entry.get(key)) for key in keys] for entry in shown)
    if len(shown) < len(entries):
        title += f" ({len(shown)} of {len(entries):,}; --format json has all)"
    return Group(Text(f"\n{title}", style="bold"), build_table(headers, rows))


def _sort_by_load(entries: Sequence[Mapping[str, Any]]) -> list[Mapping[str, Any]]:
    return sorted(entries, key=lambda entry: -entry["pairs_per_shot"])


def _explain_plan(result: Result, swept_keys: Sequence[str]) -> Iterator[RenderableType]:
    label = describe_parameters(result["parameters"], swept_keys)
    yield Text(f"Configuration {result['index']}{label and ': '}{label}", style="bold")
    if result["plan"] is None:
        yield Text(make_printable(f"{result['state']}: {result['reason']}") + "\n")
        return
    yield from (Text(f"{name:<18}{value}") for name, value in _list_summary_fields(result))
    yield _build_section("Busiest QPUs", _sort_by_load(result["qpus"]))
    yield _build_section("Busiest links", _sort_by_load(result["links"]))
    yield _build_section("Alternatives considered", result["plan"]["alternatives"])
    yield Text()


def explain_plans(results: Mapping[str, Any]) -> RenderableType:
    """Return the explanation of each plan in the document that `Sweep.plan` returns."""
    return Group(
        *(
            part
            for result in results["configurations"]
            for part in _explain_plan(result, results["swept_keys"])
        )
    )
