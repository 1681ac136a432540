"""What one estimation run commits, and how a prefix of runs becomes the `estimate` document.

Runs are independent and unbiased, so the estimate is their mean. The stop decision rounds whatever
comes from libm, so that every host finds the same prefix.
"""

import itertools
import math
import statistics
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import scipy

from qpunet.spec.aliases import Document
from qpunet.spec.rates import compute_confidence_interval

ESTIMATOR_VERSION = 7
"""Raised by every change that alters a run's bits."""

MIN_RUN_COUNT = 12
MAX_RUN_COUNT = 512
"""The work limit of one configuration."""
RATE_FLOOR = 1e-15
"""An interval that ends below this rate is final, however wide it is."""

QUEUED, RUNNING = "queued", "running"
COMPLETED, LIMITED, CONFLICT = "completed", "limited", "conflict"
REFUSED, FAILED, CANCELLED = "refused", "failed", "cancelled"

_TYPICAL_RUN_COUNT = 14
"""For the precision 1.3."""
_MAX_LATE_SHARE = 0.15
"""If the moves' gain decays exponentially, this share of `late_rate` leaves out 3%."""
_NORMAL_QUANTILE = 1.959964
_CONFLICT_PROBABILITY = 1e-4
"""Sampled counts that are less likely than this at every rate of the interval are a conflict."""
_MIN_CONFIRMING_ERROR_COUNT = 10


class RunResult(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One run, which is bit-identical on every machine.

    Attributes:
        rate: an unbiased estimate of the logical error rate.
        path_rate: the part of `rate` that came from shots with a planted path or chain.
        variance: a lower estimate of the variance of `rate`, from within the run.
        decode_count: the shots that the run decoded.
        missed_rate: what a noisier estimate, in which listed chains have a larger share, adds to
            `rate`. Its mean is 0 unless raised noise hides a failure mode.
        single_fault_rate: the probability of the faults that fail by themselves.
        late_rate: the part of `rate` that the moves from listed chains found in their second half.
        path_missed_rates: like `missed_rate`, for successively larger shares of planted paths.
    """

    rate: float
    path_rate: float
    variance: float
    decode_count: int
    missed_rate: float = 0.0
    single_fault_rate: float = 0.0
    late_rate: float = 0.0
    path_missed_rates: tuple[float, ...] = ()


@dataclass(frozen=True, kw_only=True)
class EstimateInputs:
    """What a configuration's runs are judged against. `kept_shots` excludes discarded shots.

    Attributes:
        min_run_count: the published `run_count`. No shorter prefix is final.
    """

    precision: float
    errors: int = 0
    kept_shots: int = 0
    predicted_error_rate: float | None = None
    min_run_count: int = 0


class EstimateDecision(NamedTuple):
    """The outcome of a prefix of runs.

    Attributes:
        is_finished: whether later runs are ignored.
        target_run_count: the final prefix's length, or else how many runs are worth starting.
        document: the `estimate` of the results.
    """

    is_finished: bool
    target_run_count: int
    document: Document


class _Interval(NamedTuple):
    """The 95% interval from `rate / factor` to `rate * factor`."""

    rate: float
    factor: float
    last_gain: float = 0.0  # the part of `rate` that only the last of `path_missed_rates` has

    @property
    def bounds(self) -> tuple[float, float]:
        return self.rate / self.factor, min(self.rate * self.factor, 1.0)


def validate_prediction(rate: float | None) -> float | None:
    """Return a stored `predicted_error_rate`, or None for one of 0.5.0 that is no probability."""
    return rate if rate is not None and 0 <= rate <= 1 else None


def needs_estimate(errors: int, kept_shots: int, precision: float) -> bool:
    """Return whether the sampled interval reaches beyond the factor `precision` on either side."""
    if not errors:
        return True
    low, high = compute_confidence_interval(errors, kept_shots)
    rate = errors / kept_shots
    return round(max(rate / low, high / rate), 6) > precision


def build_empty_estimate(state: str, reason: str | None, precision: float) -> Document:
    """Return an `estimate` without figures, such as that of a refused model."""
    return {
        "state": state,
        "reason": reason,
        "precision": precision,
        "run_count": 0,
        "logical_error_rate": None,
        "confidence_interval": None,
    }


def decide_estimate(runs: Sequence[RunResult], inputs: EstimateInputs) -> EstimateDecision:
    """Judge the runs with the indices from 0, in linear time.

    The decision is that of the shortest final prefix, so further runs never change it.
    """
    if not runs:
        document = build_empty_estimate(QUEUED, None, inputs.precision)
        return EstimateDecision(False, MIN_RUN_COUNT, document)
    for run_count, interval in enumerate(_iterate_intervals(runs), 1):
        state, reason = _choose_state(interval, run_count, inputs.precision)
        if state != RUNNING and run_count >= inputs.min_run_count:
            break
    has_interval = run_count >= MIN_RUN_COUNT
    if conflict := _find_conflict(interval, runs[:run_count], inputs) if has_interval else None:
        # Further runs can resolve the conflict of an unfinished estimate.
        state, reason = RUNNING if state == RUNNING else CONFLICT, conflict
    document = build_empty_estimate(state, reason, inputs.precision) | {"run_count": run_count}
    if not conflict and interval.factor < math.inf:
        document["logical_error_rate"] = interval.rate
        if has_interval:
            document["confidence_interval"] = list(interval.bounds)
    if state != RUNNING:
        return EstimateDecision(True, run_count, document)
    return EstimateDecision(False, _choose_target(interval, run_count, inputs.precision), document)


def find_count_conflict(
    rate: float, confidence_interval: Sequence[float], errors: int, kept_shots: int
) -> str | None:
    """Return the `reason` if `errors` in `kept_shots` refute an estimate, and otherwise None."""
    low, high = confidence_interval
    tails = (
        scipy.special.pdtrc(errors - 1, kept_shots * high) if errors else 1.0,
        scipy.special.pdtr(errors, kept_shots * low),
    )
    if round(float(min(tails)), 10) >= _CONFLICT_PROBABILITY:
        return None
    return (
        f"the runs give {rate:.2e}, which conflicts with {errors:,} errors in "
        f"{kept_shots:,} sampled shots"
    )


def predict_estimate_cpu_seconds(
    plan_summary: Mapping[str, Any], rate: float | None, precision: float
) -> float:
    """Return roughly how many core-seconds an estimate takes with the `matching` decoder.

    Args:
        rate: the best available guess of the logical error rate, or None.
    """
    fault_count: float = sum(plan_summary["expected_faults"].values())
    decades = -math.log10(min(max(1e-9 if rate is None else rate, RATE_FLOOR), 1e-3))
    run_s = 0.3 + decades * decades * fault_count / 10000
    return run_s * predict_run_count(precision)


def predict_correlated_estimate_seconds(
    plan_summary: Mapping[str, Any], rate: float | None, precision: float
) -> float:
    """Like `predict_estimate_cpu_seconds`, for a correlated matcher, which decodes whole shots.

    Args:
        rate: the sampled logical error rate, if a shot has failed.
    """
    # The prediction is for plain matching. See journal/correlated-matching.md for the fit.
    rate = rate or (validate_prediction(plan_summary.get("predicted_error_rate")) or 1e-9) ** 1.3
    decades = -math.log10(min(max(rate, RATE_FLOOR), 1e-3))
    decoding_s = plan_summary.get("cpu_s_per_shot", {}).get("decoding") or 0.0
    run_s: float = 100 * decades * decades * decoding_s**0.6
    return run_s * predict_run_count(precision)


def predict_run_count(precision: float) -> float:
    """Return how many runs a typical estimate needs."""
    run_count = _TYPICAL_RUN_COUNT * (math.log(1.3) / math.log(precision)) ** 2
    return min(max(run_count, MIN_RUN_COUNT), MAX_RUN_COUNT)


def _iterate_moments(values: Iterable[float]) -> Iterator[tuple[float, float]]:
    """Yield the mean and the sample variance of each prefix."""
    mean = square_sum = 0.0
    for count, value in enumerate(values, 1):
        deviation = value - mean
        mean += deviation / count
        square_sum += deviation * (value - mean)
        yield mean, square_sum / max(count - 1, 1)


def _iterate_candidate(
    runs: Sequence[RunResult], missed_rates: Sequence[float]
) -> Iterator[tuple[float, _Interval]]:
    """Yield each prefix's lower bound of `missed_rates`, and its interval with them added."""
    rates = (run.rate + missed for run, missed in zip(runs, missed_rates, strict=True))
    variance_sums = itertools.accumulate(run.variance for run in runs)
    rows = zip(_iterate_moments(missed_rates), _iterate_moments(rates), variance_sums, strict=True)
    for count, ((gain, gain_variance), (mean, variance), variance_sum) in enumerate(rows, 1):
        margin = _compute_student_quantile(max(count - 1, 1)) * math.sqrt(gain_variance / count)
        yield gain - margin, _compute_interval(mean, max(variance, variance_sum / count), count)


def _iterate_intervals(runs: Sequence[RunResult]) -> Iterator[_Interval]:
    """Yield the interval of each prefix. Chains and paths may gain the same mode or two modes."""
    for (rate, _), *intervals in zip(
        _iterate_moments(run.rate for run in runs),
        _choose_candidates(runs, [(0.0, run.missed_rate) for run in runs]),
        _choose_candidates(runs, [(0.0, *run.path_missed_rates) for run in runs]),
        strict=True,
    ):
        lower, higher = sorted(intervals)
        other_share = (lower.rate - rate) / higher.rate if lower.rate > rate else 0.0
        yield higher._replace(factor=round(higher.factor + other_share, 6))


def _choose_candidates(
    runs: Sequence[RunResult], gains: Sequence[Sequence[float]]
) -> Iterator[_Interval]:
    """Yield the interval of each prefix, for one row of `gains` a run.

    The rates plus each column are a *candidate*. All are unbiased, but one that rarely sees a mode
    is too low, and its own spread does not show that. So the interval reaches as high as that of
    the candidate after the one with the largest significant gain.
    """
    last_index = max(3, *map(len, gains)) - 1
    columns = (
        _iterate_candidate(runs, [row[min(index, len(row) - 1)] for row in gains])
        for index in range(last_index + 1)
    )
    for candidates in zip(*columns, strict=True):
        bounds, intervals = zip(*candidates, strict=True)
        index = min(bounds.index(max(bounds)), last_index - 1)
        best, successor = intervals[index : index + 2]
        if index and (gain := successor.rate - best.rate) > 0:
            yield successor._replace(last_gain=gain * (index + 1 == last_index))
        elif best.rate and successor.rate:
            factor = round(successor.rate * successor.factor / best.rate, 6)
            yield best._replace(factor=max(best.factor, factor))
        else:
            yield best


def _compute_student_quantile(degrees: int) -> float:
    """Return the 97.5% quantile by Fisher's expansion, within 0.1% from 7 degrees of freedom."""
    return _NORMAL_QUANTILE + (2.372272 + (2.822499 + 2.555850 / degrees) / degrees) / degrees


def _compute_interval(mean: float, variance: float, run_count: int) -> _Interval:
    """Return Student's interval for the logarithm of the mean."""
    if mean <= 0:
        return _Interval(0.0, math.inf)
    relative_error = math.sqrt(variance / run_count) / mean
    half_width = _compute_student_quantile(max(run_count - 1, 1)) * relative_error
    # Widely spread runs are skewed, and understate their spread. The second term is for the
    # stopping rule, which favours short prefixes without a large run.
    half_width *= 1 + variance / mean / mean * (2 / math.sqrt(run_count) + 10 / run_count)
    return _Interval(min(mean, 1.0), round(math.exp(min(half_width, 100.0)), 6))


def _choose_state(interval: _Interval, run_count: int, precision: float) -> tuple[str, str | None]:
    if run_count < MIN_RUN_COUNT:
        return RUNNING, None
    if not interval.rate:
        return LIMITED, f"{run_count} runs found no failing shot, even at raised noise"
    if interval.factor <= precision:
        return COMPLETED, None
    if interval.bounds[1] < RATE_FLOOR:
        return COMPLETED, f"the rate is below {RATE_FLOOR:g}"
    if run_count >= MAX_RUN_COUNT:
        return LIMITED, (
            f"the work limit of {MAX_RUN_COUNT} runs gave a factor of {interval.factor:.3f}, "
            f"not precision = {precision:g}"
        )
    return RUNNING, None


def _choose_target(interval: _Interval, run_count: int, precision: float) -> int:
    if run_count < MIN_RUN_COUNT:
        return MIN_RUN_COUNT
    ratio = round(math.log(interval.factor) / math.log(precision), 6)
    # The square of `ratio` is the best guess, but would waste a tenth of all runs.
    return min(int(run_count * min(ratio, 2.0)) + 1, MAX_RUN_COUNT)


def _is_confirmed(upper_bound: float, inputs: EstimateInputs) -> bool:
    """Return whether enough sampled errors show that the rate can be as low as `upper_bound`."""
    if inputs.errors < _MIN_CONFIRMING_ERROR_COUNT:
        return False
    sampled_low, _ = compute_confidence_interval(inputs.errors, inputs.kept_shots)
    return round(upper_bound / sampled_low, 6) >= 1


def _find_conflict(
    interval: _Interval, runs: Sequence[RunResult], inputs: EstimateInputs
) -> str | None:
    low, high = interval.bounds if interval.rate else (0.0, 0.0)
    if conflict := find_count_conflict(
        interval.rate, (low, high), inputs.errors, inputs.kept_shots
    ):
        return conflict
    # Other faults of a shot can repair one that fails by a tie, about half of the time.
    if (single_rate := runs[0].single_fault_rate) > 2 * high:
        return (
            f"the runs give {interval.rate:.2e}, but single faults with a total probability of "
            f"{single_rate:.2e} fail"
        )
    missed_rate = statistics.fmean(run.missed_rate for run in runs)
    path_rate = statistics.fmean(run.path_rate for run in runs)
    # A mode that lies mostly in the larger share of listed chains continues beyond that too.
    is_partial = missed_rate > max(3 * path_rate, interval.rate / 2)
    late_rate = interval.last_gain + statistics.fmean(run.late_rate for run in runs)
    if is_partial or late_rate > _MAX_LATE_SHARE * interval.rate:
        return (
            f"the runs give {interval.rate:.2e}, but that covers only part of a failure mode "
            "which raised noise hides"
        )
    prediction = validate_prediction(inputs.predicted_error_rate) or 0.0
    # The prediction's logarithm is reliable only to a factor of 1.5.
    if prediction**1.5 > 100 * max(high, RATE_FLOOR) and not _is_confirmed(high, inputs):
        return (
            f"the runs give {interval.rate:.2e}, far below predicted_error_rate = "
            f"{prediction:.2e}, so they may have missed a failure mode"
        )
    return None
