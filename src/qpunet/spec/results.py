"""Builds the results document from plans and committed totals.

A figure that is undefined, such as a mean over zero shots, is None.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Final, TypeVar, cast

from qpunet.spec.batches import INFIDELITY_SCALE, LinkStatistics, Tally
from qpunet.spec.configuration import Configuration, count_generated_rounds
from qpunet.spec.estimates import validate_prediction
from qpunet.spec.parameters import get_parameters
from qpunet.spec.plan_summary import DETAIL_KEYS, NETWORK_KEYS, PlanSummary
from qpunet.spec.rates import compute_confidence_interval, convert_to_round_rate
from qpunet.spec.result_schema import (
    Accuracy,
    Communication,
    ConfigurationResult,
    Estimate,
    LinkResult,
    Outcomes,
    QpuResult,
    Rates,
    SecondRates,
    SweepResults,
)
from qpunet.spec.states import ACTIVE_STATES, get_sweep_state

RESULTS_VERSION: Final = 3

_Document = TypeVar("_Document", bound=Mapping[str, Any])


@dataclass(frozen=True)
class CommittedTotals:
    """Sums over a configuration's committed batches.

    Attributes:
        costs: as in `BatchResult`.
        reused_shots: the shots that came from identical batches committed elsewhere.
    """

    tally: Tally = field(default_factory=Tally)
    link_statistics: LinkStatistics = field(default_factory=LinkStatistics)
    costs: Mapping[str, int] = field(default_factory=dict)
    batch_count: int = 0
    outcome_digest: str | None = None
    reused_shots: int = 0


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _convert_to_seconds(ticks: int, tick_s: float) -> float:
    """A tick is whole picoseconds. In floats, an age at the cutoff could round to above it."""
    return ticks * round(tick_s * 1e12) / 10**12


def _get_sum_unit_s(plan: Mapping[str, Any]) -> float:
    """Return the unit of summed times. Plans of engines 1 and 2 summed ticks."""
    return float(plan.get("sum_unit_s", plan.get("tick_s", 0.0)))


def _divide_all(counts: Sequence[int], denominator: float, length: int) -> list[float | None]:
    """Return `length` quotients. Entries that `counts` lacks are zero."""
    if not denominator:
        return [None] * length
    return [count / denominator for count in (*counts, *[0] * (length - len(counts)))]


def _build_rates(
    rate: float | None, interval: list[float] | None, observable_count: int, round_count: int | None
) -> Rates:
    def convert_rate(rate: float) -> float:
        return convert_to_round_rate(rate, round_count or 1, observable_count)

    has_round_rate = rate is not None and round_count
    return {
        "logical_error_rate": rate,
        "confidence_interval": interval,
        "logical_error_rate_per_round": convert_rate(rate or 0.0) if has_round_rate else None,
        "confidence_interval_per_round": interval and [*map(convert_rate, interval)]
        if round_count
        else None,
    }


def add_second_figures(figures: _Document, duration_s: float | None) -> _Document:
    """Return a result or an estimate with its rate and interval divided by `duration_s`.

    The estimate of a result gets them too, unless it is of another plan.
    """
    seconds = None if figures.get("has_other_plan") else duration_s
    rate, interval = figures["logical_error_rate"], figures["confidence_interval"]
    parts = {key: figures[key] for key in ("estimate", "own_plan_estimate") if figures.get(key)}
    rates: SecondRates = {
        "logical_error_rate_per_second": rate / seconds if seconds and rate is not None else None,
        "confidence_interval_per_second": [x / seconds for x in interval]
        if seconds and interval
        else None,
    }
    parts = {key: add_second_figures(part, duration_s) for key, part in parts.items()}
    return cast(_Document, {**figures, **rates, **parts})


def _complete_estimate(
    published: Mapping[str, Any], observable_count: int, round_count: int | None
) -> Estimate:
    """Return the `published` estimate with its figures per round."""
    estimate = cast(Estimate, dict(published))
    if own := estimate.get("own_plan_estimate"):
        estimate["own_plan_estimate"] = _complete_estimate(own, observable_count, round_count)
    rate, interval = estimate["logical_error_rate"], estimate["confidence_interval"]
    return {**estimate, **_build_rates(rate, interval, observable_count, round_count)}


def count_used_observables(plan: Mapping[str, Any] | None, observable_count: int) -> int:
    """Return how many observables can flip: those with a term. Older plans count every index."""
    return int((plan or {}).get("used_observable_count") or observable_count)


def build_accuracy(
    tally: Tally,
    observable_count: int,
    round_count: int | None,
    plan: Mapping[str, Any] | None = None,
) -> Accuracy:
    """Return a result's error counts, rates and intervals."""
    kept_shots = tally.shot_count - tally.discards
    rate = interval = None
    if kept_shots and observable_count:
        rate = tally.errors / kept_shots
        interval = list(compute_confidence_interval(tally.errors, kept_shots))
    return {
        "discards": tally.discards,
        "detection_events": sum(tally.qpu_detection_events),
        "errors": tally.errors,
        "observable_errors": tally.observable_errors or [0] * observable_count,
        **_build_rates(rate, interval, count_used_observables(plan, observable_count), round_count),
        "rounds": round_count,
    }


def _build_communication(totals: CommittedTotals, plan: Mapping[str, Any]) -> Communication:
    statistics, shot_count = totals.link_statistics, totals.tally.shot_count
    tick_s, pair_count = plan.get("tick_s", 0.0), statistics.delivered_pair_count
    ebit_count = sum(statistics.link_ebit_count)
    mean_infidelity = statistics.infidelity / INFIDELITY_SCALE / (pair_count or 1)

    def get_pair_figure(value: float) -> float | None:
        return value if pair_count else None

    return {
        "ebits_per_shot": ebit_count / shot_count if shot_count else plan.get("ebits_per_shot"),
        "remote_gate_count": plan.get("remote_gate_count"),
        "state_teleport_count": plan.get("state_teleport_count"),
        "correction_bits_per_shot": plan.get("correction_bits_per_shot"),
        "used_qpu_count": plan.get("used_qpu_count"),
        "mean_duration_s": _compute_ratio(statistics.duration * _get_sum_unit_s(plan), shot_count),
        "attempts_per_shot": _compute_ratio(sum(statistics.link_attempt_count), shot_count),
        "expired_pairs_per_shot": _compute_ratio(sum(statistics.link_expired_count), shot_count),
        "erased_pairs_per_shot": _compute_ratio(statistics.erased_pair_count, shot_count),
        "mean_pair_fidelity": get_pair_figure(1 - mean_infidelity),
        "min_pair_fidelity": get_pair_figure(1 - statistics.max_infidelity / INFIDELITY_SCALE),
        "mean_pair_age_s": _compute_ratio(statistics.pair_age * _get_sum_unit_s(plan), pair_count),
        "max_pair_age_s": get_pair_figure(_convert_to_seconds(statistics.max_pair_age, tick_s)),
        "max_hold_time_s": _convert_to_seconds(statistics.max_hold_time, tick_s)
        if pair_count or statistics.erased_pair_count
        else None,
    }


def _format_outcome_counts(counts: Mapping[int, int], measurement_count: int) -> dict[str, int]:
    """Character i of an outcome is measurement i, as in Stim's `01` format."""
    # The leading 1 keeps the zeros, and the slice drops it with the prefix `0b`.
    labels = {bin(outcome | 1 << measurement_count)[:2:-1]: n for outcome, n in counts.items()}
    return {label: labels[label] for label in sorted(labels)}


def _build_outcomes(tally: Tally, measurement_count: int) -> Outcomes:
    return {
        "outcome_counts": _format_outcome_counts(tally.outcome_counts, measurement_count) or None,
        "measurement_counts": tally.measurement_counts or None,
        "impossible_fraction": _compute_ratio(
            tally.impossible_shots, tally.shot_count - tally.discards
        ),
    }


def _build_qpus(totals: CommittedTotals, plan: PlanSummary) -> list[QpuResult]:
    statistics, tally, qpus = totals.link_statistics, totals.tally, plan["qpus"]
    columns = zip(
        qpus,
        _divide_all(statistics.qpu_occupied_time, statistics.duration, len(qpus)),
        _divide_all(statistics.qpu_stall_time, tally.shot_count / _get_sum_unit_s(plan), len(qpus)),
        _divide_all(tally.qpu_detection_events, tally.shot_count, len(qpus)),
        strict=True,
    )
    return [
        {
            "qpu": index,
            **qpu,
            "comm_qubit_occupancy": occupied and _compute_ratio(occupied, qpu["comm_qubits"]),
            "stall_time_s": stall_time_s,
            "detection_fraction": events and _compute_ratio(events, qpu["detector_count"]),
        }
        for index, (qpu, occupied, stall_time_s, events) in enumerate(columns)
    ]


def _build_links(totals: CommittedTotals, plan: PlanSummary) -> list[LinkResult]:
    statistics, shot_count, links = totals.link_statistics, totals.tally.shot_count, plan["links"]
    columns = zip(
        links,
        _divide_all(statistics.link_ebit_count, shot_count, len(links)),
        _divide_all(statistics.link_attempt_count, shot_count, len(links)),
        _divide_all(statistics.link_expired_count, shot_count, len(links)),
        strict=True,
    )
    return [
        {
            **link,
            "ebits_per_shot": ebits,
            "attempts_per_shot": attempts,
            "expired_pairs_per_shot": expired,
        }
        for link, ebits, attempts, expired in columns
    ]


def build_configuration_result(
    index: int,
    configuration: Configuration | Mapping[str, Any],
    state: str,
    reason: str | None = None,
    *,
    plan: PlanSummary | None = None,
    decoder: str | None = None,
    decoder_version: str | None = None,
    engine_version: int | None = None,
    totals: CommittedTotals | None = None,
    estimate: Mapping[str, Any] | None = None,
    is_detailed: bool = True,
) -> ConfigurationResult:
    """Return one entry of the results' `configurations`.

    Args:
        configuration: as for `get_parameters`.
        plan: the compiler's summary, once there is one.
        decoder: the decoder that `configuration.decoder` resolved to, once that is known.
        decoder_version: of an optional decoder or a plug-in.
        engine_version: of the engine that made `plan`, which also samples all of its shots.
        estimate: the result's `estimate`, without its figures per round.
        is_detailed: whether to include the parts that grow with the network and the circuit.
    """
    plan, totals = plan or cast(PlanSummary, {}), totals or CommittedTotals()
    if (prediction := plan.get("predicted_error_rate")) != validate_prediction(prediction):
        plan = plan | {"predicted_error_rate": None}
    observable_count = plan.get("observable_count", 0)
    used_count = count_used_observables(plan, observable_count)
    parameters = get_parameters(configuration)
    round_count = parameters["rounds"]
    if generator := parameters.get("circuit.generator"):
        round_count = count_generated_rounds(generator, parameters["circuit.rounds"])
    # The prediction assumes that every shot is decoded and kept.
    is_predictable = parameters["decoder"] != "none" and not parameters["postselected_detectors"]
    result: ConfigurationResult = {
        "index": index,
        "parameters": parameters,
        "state": state,
        "reason": reason,
        "disputed": False,
        "successor": None,
        "requested_shots": parameters["shots"],
        "committed_shots": totals.tally.shot_count,
        "reused_shots": totals.reused_shots,
        "committed_batches": totals.batch_count,
        "decoder": decoder or parameters["decoder"],
        "engine_version": engine_version,
        "timeline_digest": plan.get("timeline_digest"),
        **build_accuracy(totals.tally, observable_count, round_count, plan),
        "predicted_error_rate": plan.get("predicted_error_rate") if is_predictable else None,
        "estimate": _complete_estimate(estimate, used_count, round_count) if estimate else None,
        # After `**`, mypy asks for the optional keys too.
        **_build_communication(totals, plan),  # type: ignore[typeddict-item]
        "outcome_digest": totals.outcome_digest if totals.tally.shot_count else None,
        "costs": dict(totals.costs),
        "plan": _omit_keys(plan, NETWORK_KEYS) or None,
    }
    result = add_second_figures(result, result["mean_duration_s"])
    if decoder_version:
        result["decoder_version"] = decoder_version
    if plan and not observable_count:
        result = {**result, **_build_outcomes(totals.tally, plan["measurement_count"])}
    if not is_detailed:
        return remove_details(result)
    result["qpus"] = _build_qpus(totals, plan) if plan else []
    result["links"] = _build_links(totals, plan) if plan else []
    return result


def _omit_keys(document: _Document, keys: Sequence[str]) -> _Document:
    return cast(_Document, {key: document[key] for key in document if key not in keys})


def remove_details(result: ConfigurationResult) -> ConfigurationResult:
    """Return a configuration's result without the parts that grow with the network."""
    plan = result["plan"] and _omit_keys(result["plan"], DETAIL_KEYS)
    return {**_omit_keys(result, (*NETWORK_KEYS, "pooled_from")), "plan": plan or None}


def build_sweep_results(
    sweep_id: str | None,
    name: str,
    swept_keys: Sequence[str],
    configurations: list[ConfigurationResult],
) -> SweepResults:
    """Return the results document, from the results of `build_configuration_result`."""
    estimates = filter(None, (result.get("estimate") for result in configurations))
    state = get_sweep_state(
        (result["state"] for result in configurations),
        has_active_estimate=any(estimate["state"] in ACTIVE_STATES for estimate in estimates),
    )
    return {
        "version": RESULTS_VERSION,
        "sweep_id": sweep_id,
        "name": name,
        "state": state,
        "predecessor_id": None,
        "successor_ids": [],
        "swept_keys": list(swept_keys),
        "configurations": configurations,
    }
