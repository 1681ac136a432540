"""Checks the planner against its targets. The exit code is 1 if one is missed.

    python -m benchmarks.planning.planner random --seed 7
    python -m benchmarks.planning.planner sweep --cases 0::8 --save part-0.json
    python -m benchmarks.planning.planner sweep --load part-*.json

Rates are X plus Z memory, with one standard deviation; "~" marks an estimate.
Times are CPU seconds.
"""

import argparse
import itertools
import statistics
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.planning import hardware_cases, planner_cases
from benchmarks.planning.planner_cases import BASELINE, STATIC
from benchmarks.planning.planner_circuits import generate_memory
from benchmarks.planning.planner_rates import (
    DEFAULT,
    EARLIER,
    HIGH_EFFORT,
    Case,
    Limits,
    Measurement,
    compile_text,
    measure_case,
)
from benchmarks.support.comparison import print_table

_HIGH_EFFORT_GAIN = f"best other, with {HIGH_EFFORT}"


class Outcome(NamedTuple):
    """The measured variants of case number `case_index`, and its `Case.target`."""

    case_index: int
    name: str
    target: float
    variants: dict[str, Measurement]


class Verdict(NamedTuple):
    """A table row. `gains` are the ratios whose geometric means the benchmark reports.

    Every case must have `is_met`, and nine in ten `is_close`.
    """

    is_met: bool
    cells: dict[str, object]
    gains: dict[str, float]
    is_close: bool = True


def _compute_gain(outcome: Outcome, name: str) -> float:
    return outcome.variants[name].rate.value / outcome.variants[DEFAULT].rate.value


def judge_reference(outcome: Outcome) -> Verdict:
    """At most 9 s a shot on 48 QPUs and 8 s on 64, and 10x below the earlier release."""
    verdict, duration_s = judge_sweep(outcome), outcome.variants[DEFAULT].duration_s
    return verdict._replace(
        is_met=duration_s <= outcome.target and verdict.gains.get(EARLIER, 10) >= 10
    )


def judge_sweep(outcome: Outcome) -> Verdict:
    """In geometric mean, 2x below the baseline plan and 3x below the earlier release."""
    default = outcome.variants[DEFAULT]
    cells = {"ebits": round(default.ebits), "seconds a shot": default.duration_s}
    cells |= dict(zip("XZ", default.rates, strict=True))
    gains = {name: _compute_gain(outcome, name) for name in outcome.variants if name != DEFAULT}
    return Verdict(True, cells | {name: outcome.variants[name].rate for name in gains}, gains)


def judge_alternation(outcome: Outcome) -> Verdict:
    """With alternating rounds: 10x below e535cc0 in cases 0 and 1, 100x below 21da57e in case 2."""
    verdict = judge_sweep(outcome)
    return verdict._replace(is_met=verdict.gains.get(EARLIER, outcome.target) >= outcome.target)


def judge_shuffle(outcome: Outcome) -> Verdict:
    """The rates of ten shuffles of the qubit indices lie within 1.2x of each other."""
    verdict = judge_sweep(outcome)
    return verdict._replace(cells=verdict.cells | {"X + Z": outcome.variants[DEFAULT].rate})


def judge_random(outcome: Outcome) -> Verdict:
    """Against the best restricted option: 1.10x in geometric mean, and 1.0x with effort 10.

    Significantly above 1.25x in at most 10% of the cases, and never above 2x. Effort 10 is never
    significantly above the default.
    """
    rates = {name: variant.rate for name, variant in outcome.variants.items()}
    default, thorough = rates.pop(DEFAULT, None), rates.pop(HIGH_EFFORT, None)
    if default is None:
        return Verdict(not rates, {DEFAULT: "refused"}, {})
    best = min(rates, key=rates.__getitem__)
    cells = {DEFAULT: default, "best other": best, "its rate": rates[best]}
    gains = {"best other": _compute_gain(outcome, best)}
    is_met, is_close = (
        not any(default.exceeds_multiple(rate, factor) for rate in rates.values())
        for factor in (2, 1.25)
    )
    if thorough:
        gains[_HIGH_EFFORT_GAIN] = rates[best].value / thorough.value
        is_met &= not thorough.exceeds_multiple(default, 1)
    return Verdict(is_met, cells, gains, is_close)


def judge_regime(outcome: Outcome) -> Verdict:
    """Against the best restricted option: 1.05x in geometric mean, never clearly above 1.3x."""
    verdict, rates = judge_random(outcome), [item.rate for item in outcome.variants.values()]
    if DEFAULT not in outcome.variants:
        return verdict
    default = outcome.variants[DEFAULT].rate
    is_met = not any(default.exceeds_multiple(rate, 1.3) for rate in rates)
    return verdict._replace(is_met=is_met, is_close=True)


def judge_hardware(outcome: Outcome) -> Verdict:
    """With one hardware effect on: within 1.3x of the best restricted option."""
    verdict = judge_random(outcome)
    return verdict._replace(is_met=1.3 * verdict.gains.get("best other", 0) >= 1, is_close=True)


def judge_purification(outcome: Outcome) -> Verdict:
    """Within 1.25x of the better of 0 and 1 rounds: in case 0, and in 90% of the cases."""
    verdict = judge_random(outcome)
    return verdict._replace(is_met=verdict.is_close or outcome.case_index > 0)


def judge_fidelity(outcome: Outcome) -> Verdict:
    """The rate never rises significantly as the fidelity improves."""
    rates = {name: variant.rate for name, variant in outcome.variants.items()}
    steps = list(itertools.combinations(rates, 2))
    low, high = max(steps, key=lambda step: rates[step[1]].value / rates[step[0]].value)
    cells = {"worst step": f"{low} to {high}", "before": rates[low], "after": rates[high]}
    return Verdict(not any(rates[b].exceeds_multiple(rates[a], 1) for a, b in steps), cells, {})


def judge_threshold(outcome: Outcome) -> Verdict:
    """At each fidelity, no distance has over 1.5x the geometric mean of its two neighbours."""
    return Verdict(True, {name: item.rate for name, item in outcome.variants.items()}, {})


def _compute_neighbor_ratio(outcomes: list[Outcome]) -> float:
    """Return the highest ratio of a variant's rate to its mean in the two adjacent cases."""
    rows = [[item.rate.value for item in x.variants.values()] for x in sorted(outcomes)]
    return max(
        rate / statistics.geometric_mean((before, after))
        for triple in zip(rows, rows[1:], rows[2:], strict=False)
        for before, rate, after in zip(*triple, strict=True)
    )


def judge_phased(outcome: Outcome) -> Verdict:
    """At most 1.5x the pairs of moving whole patches, and never more than the static cut."""
    ebits = {name: round(variant.ebits) for name, variant in outcome.variants.items()}
    is_met = max(ebits[DEFAULT], ebits["ebits"]) <= min(1.5 * outcome.target, ebits[STATIC])
    gains = {"moving patches": outcome.target / ebits[DEFAULT]}
    return Verdict(is_met, ebits | {"moving patches": round(outcome.target)}, gains)


def judge_ebits(outcome: Outcome) -> Verdict:
    """Pair counts with unlimited communication qubits and no balance limit."""
    result = outcome.variants[DEFAULT]
    cells = {"ebits": round(result.ebits), "target": round(outcome.target)}
    return Verdict(result.ebits <= outcome.target, cells | {"seconds": result.planning_s}, {})


def judge_speed(outcome: Outcome) -> Verdict:
    """A new plan with its programs: 15 s at reference size, 5 minutes and 8 GiB at ten times."""
    result = outcome.variants[DEFAULT]
    cells = {
        "wall seconds": result.wall_s,
        "seconds": result.planning_s,
        "target": outcome.target,
        "GiB": result.peak_gibibytes,
    }
    return Verdict(result.planning_s <= outcome.target and result.peak_gibibytes <= 8, cells, {})


class Benchmark(NamedTuple):
    """`min_mean_gains` has the targets for geometric means of `Verdict.gains`."""

    list_cases: Callable[[argparse.Namespace], Iterator[Case]]
    judge_outcome: Callable[[Outcome], Verdict]
    has_rates: bool = True
    min_mean_gains: tuple[tuple[str, float], ...] = ()
    max_rate_ratio: float | None = None
    max_neighbor_ratio: float | None = None


BENCHMARKS = {
    "reference": Benchmark(planner_cases.list_reference_cases, judge_reference),
    "sweep": Benchmark(
        planner_cases.list_sweep_cases, judge_sweep, True, ((BASELINE, 2), (EARLIER, 3))
    ),
    "random": Benchmark(
        planner_cases.list_random_cases,
        judge_random,
        True,
        (("best other", 1 / 1.1), (_HIGH_EFFORT_GAIN, 1)),
    ),
    "regimes": Benchmark(
        planner_cases.list_regime_cases, judge_regime, True, (("best other", 1 / 1.05),)
    ),
    "hardware": Benchmark(hardware_cases.list_hardware_cases, judge_hardware),
    "alternation": Benchmark(planner_cases.list_alternation_cases, judge_alternation),
    "shuffle": Benchmark(planner_cases.list_shuffle_cases, judge_shuffle, max_rate_ratio=1.2),
    "state-shuffle": Benchmark(
        planner_cases.list_state_shuffle_cases, judge_shuffle, max_rate_ratio=1.2
    ),
    "purification": Benchmark(planner_cases.list_purification_cases, judge_purification),
    "fidelity": Benchmark(planner_cases.list_fidelity_cases, judge_fidelity),
    "threshold": Benchmark(
        planner_cases.list_threshold_cases, judge_threshold, max_neighbor_ratio=1.5
    ),
    "phased": Benchmark(planner_cases.list_phased_cases, judge_phased, has_rates=False),
    "ebits": Benchmark(planner_cases.list_ebits_cases, judge_ebits, has_rates=False),
    "speed": Benchmark(planner_cases.list_speed_cases, judge_speed, has_rates=False),
}


def _select_variants(case: Case, options: argparse.Namespace) -> Case:
    variants = case.variants | ({EARLIER: {"command": options.earlier}} if options.earlier else {})
    return case._replace(variants={name: variants[name] for name in options.variants or variants})


def load_outcomes(paths: list[Path]) -> list[Outcome]:
    """Return the saved outcomes. The variants of a case may come from several files."""
    outcomes: dict[int, Outcome] = {}
    for path in paths:
        for outcome in msgspec.json.decode(path.read_bytes(), type=list[Outcome]):
            outcomes.setdefault(outcome.case_index, outcome).variants.update(outcome.variants)
    return [outcome for outcome in outcomes.values() if list(outcome.variants) != [EARLIER]]


def _load_kernels() -> None:
    compile_text(generate_memory(5, 5), {"network": {"qpu_count": 3}}).build_outputs()


def measure_cases(benchmark: Benchmark, options: argparse.Namespace) -> list[Outcome]:
    """Measure the selected cases, and save those that have finished after each one."""
    cases = list(enumerate(benchmark.list_cases(options)))
    limits = Limits(options.max_errors, options.max_seconds * benchmark.has_rates)
    outcomes = []
    with ProcessPoolExecutor(options.workers, initializer=_load_kernels) as pool:
        futures = {
            pool.submit(measure_case, _select_variants(case, options), limits, options.threads): (
                index,
                case.name,
                case.target,
            )
            for selection in options.cases
            for index, case in cases[selection]
        }
        for future in as_completed(futures):
            outcomes.append(Outcome(*futures[future], future.result()))
            if options.save:
                options.save.write_bytes(msgspec.json.encode(outcomes))
    return outcomes


def report_outcomes(benchmark: Benchmark, outcomes: list[Outcome]) -> bool:
    """Print a row for each case, and return whether every target is met."""
    rows, verdicts = [], []
    for outcome in sorted(outcomes, key=lambda outcome: outcome.case_index):
        verdicts.append(verdict := benchmark.judge_outcome(outcome))
        cells = {"case": f"{outcome.case_index} {outcome.name}", **verdict.cells}
        cells |= {f"gain over {name}": gain for name, gain in verdict.gains.items()}
        cells[""] = "above 1.25x" * (not verdict.is_close) if verdict.is_met else "MISSED"
        rows.append({k: f"{v:.2f}" if isinstance(v, float) else str(v) for k, v in cells.items()})
    columns = list(dict.fromkeys(itertools.chain(*rows)))
    print_table(
        benchmark.judge_outcome.__doc__,
        columns,
        ([row.get(name, "") for name in columns] for row in rows),
    )
    missed_count = sum(not verdict.is_met for verdict in verdicts)
    print(f"{missed_count} of {len(verdicts)} cases miss the target")
    if lost_count := sum(not verdict.is_close for verdict in verdicts):
        missed_count += (is_missed := 10 * lost_count > len(verdicts))
        print(f"{lost_count} cases are significantly above 1.25x{' MISSED' * is_missed}")
    if benchmark.max_rate_ratio:
        rates = [outcome.variants[DEFAULT].rate.value for outcome in outcomes]
        missed_count += (is_missed := max(rates) > benchmark.max_rate_ratio * min(rates))
        print(f"highest rate over lowest: {max(rates) / min(rates):.2f}{' MISSED' * is_missed}")
    if benchmark.max_neighbor_ratio and len(outcomes) > 2:
        ratio = _compute_neighbor_ratio(outcomes)
        missed_count += (is_missed := ratio > benchmark.max_neighbor_ratio)
        print(f"highest rate over its neighbours' mean: {ratio:.2f}{' MISSED' * is_missed}")
    for name in dict.fromkeys(name for verdict in verdicts for name in verdict.gains):
        mean = statistics.geometric_mean(v.gains[name] for v in verdicts if name in v.gains)
        is_missed = mean < dict(benchmark.min_mean_gains).get(name, 0)
        print(f"geometric mean gain over {name}: {mean:.2f}{' MISSED' * is_missed}")
        missed_count += is_missed
    return not missed_count


def _parse_selection(text: str) -> slice:
    numbers = [int(part) if part else None for part in text.split(":")]
    return slice(*numbers) if ":" in text else slice(int(text), int(text) + 1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(
            f"{name}: {item.judge_outcome.__doc__}" for name, item in BENCHMARKS.items()
        ),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("benchmark", choices=BENCHMARKS)
    add(
        "--cases", nargs="+", type=_parse_selection, default=[slice(None)], help="indices or slices"
    )
    add("--variants", nargs="+", help="measure only the variants with these names")
    add("--earlier", help="the qpunet command of a release whose default plan is measured too")
    add("--seed", type=int, default=0, help="of the random cases")
    add("--case-count", type=int, default=60, help="the number of random cases")
    add("--circuit", action="append", default=[], help="for ebits: FILE:QPUS:DATA_QUBITS:TARGET")
    add("--max-errors", type=int, default=1000, help="for each plan and basis")
    add("--max-seconds", type=float, default=10, help="for each plan and basis")
    add("--workers", type=int, default=3)
    add("--threads", type=int, default=1, help="for each plan")
    add("--save", type=Path, help="write the measurements to this JSON file")
    add("--load", nargs="+", type=Path, help="report saved measurements")
    options = parser.parse_args()
    benchmark = BENCHMARKS[options.benchmark]
    outcomes = load_outcomes(options.load) if options.load else measure_cases(benchmark, options)
    if not options.variants or DEFAULT in options.variants:
        sys.exit(0 if report_outcomes(benchmark, outcomes) else 1)


if __name__ == "__main__":
    main()
