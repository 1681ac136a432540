"""Compares the engine's times with the event simulator's, on seeded random circuits.

python -m tests.physics.compare_timing --count 10000
python -m tests.physics.compare_timing --reduce SEED
python -m tests.physics.compare_timing --cases switches --count 5000
"""

import argparse
import collections
import dataclasses
import multiprocessing
import pprint
import sys
import traceback

from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.engine_times import EngineRun, describe_policy
from tests.support.event_simulator.draws import Draws
from tests.support.event_simulator.simulation import Simulation
from tests.support.timing_cases import generate_case, generate_dephasing_case, generate_switch_case
from tests.support.timing_features import (
    EXPECTED_DEPHASING_FEATURES,
    EXPECTED_FEATURES,
    EXPECTED_SWITCH_FEATURES,
    list_plan_features,
)

SHOT_COUNT = 3
"""Shots of each circuit."""
CASE_KINDS = {
    "links": (generate_case, EXPECTED_FEATURES),
    "switches": (generate_switch_case, EXPECTED_SWITCH_FEATURES),
    "dephasing": (generate_dephasing_case, EXPECTED_DEPHASING_FEATURES),
}
"""The generator of each kind of case, and the features that its cases must show."""
_DEADLOCK_MESSAGES = {"random order": "earlier pairs keep", "random timers": "with this timer"}


def _get_lane_draws(run, lane):
    return Draws(
        lambda pair, hop, index: run.get_attempt_count(pair, lane, hop, index),
        lambda pair, hop, index: run.get_round_threshold(pair, lane, hop, index),
    )


def compare_case(case):
    """Assert equal times in `SHOT_COUNT` shots, and return the set of features that occurred."""
    try:
        evaluation, exchange_count = case.evaluate()
    except RefusalError:
        return {"refused"}
    simulation, run = (
        Simulation(evaluation, describe_policy(evaluation)),
        EngineRun(evaluation, case.seed),
    )
    features = {"compared"} | list_plan_features(evaluation, simulation, exchange_count)
    for lane in range(SHOT_COUNT):
        controller = simulation.run_shot(_get_lane_draws(run, lane))
        if controller.log.is_marginal:
            features.add("marginal shot")
            continue
        actual, expected = run.end_times[:, lane].tolist(), controller.list_row_end_times()
        assert set(expected) == {row for row, time in enumerate(actual) if time >= 0}
        differences = sorted(
            (min(time, actual[row]), row, time, actual[row])
            for row, time in expected.items()
            if time != actual[row]
        )
        assert not differences, "shot {}: row {} ends at {} ps, but at {} ps in the engine".format(
            lane, *differences[0][1:]
        )
        for pair, time in controller.herald_times.items():
            assert time == run.herald_times[pair, lane], f"shot {lane}: herald of pair {pair}"
        late_pairs = {pair for pair, mask in enumerate(run.late_masks) if mask >> lane & 1}
        assert late_pairs == controller.late_pairs, f"shot {lane}: late pairs"
        features |= set(controller.log.event_counts)
    if "borrow" in features:
        features.add(f"borrow at depth {simulation.policy.borrow_depth}")
    if "prefetch" in features and simulation.policy.prefetch_depth in (1, 2, 4):
        features.add(f"prefetch at depth {simulation.policy.prefetch_depth}")
    return features


def compare_generated_case(case):
    """Return the features of `compare_case` and the kind of plan. A random policy may deadlock."""
    try:
        features = compare_case(case)
    except InvalidInputError as error:
        message = _DEADLOCK_MESSAGES.get(case.plan_kind)
        if message is None or message not in str(error):
            raise
        return {f"refused {case.plan_kind}"}
    return features | {case.plan_kind} if "at least one pair" in features else features


def _try_case(case):
    """Return the features of `case`, and the last lines of its traceback or None."""
    try:
        return compare_generated_case(case), None
    except Exception:
        return {"FAILED"}, traceback.format_exc(limit=-1)


def reduce_case(case):
    """Remove instructions and keys from a failing case while it still fails."""
    while True:
        candidates = [
            dataclasses.replace(case, lines=case.lines[:index] + case.lines[index + size :])
            for size in (8, 3, 1)
            for index in reversed(range(0, len(case.lines), size))
        ]
        for name in ("link", "qpu", "budget"):
            section = case.sections.get(name, {})
            for key in section:
                rest = {other: value for other, value in section.items() if other != key}
                candidates.append(dataclasses.replace(case, sections=case.sections | {name: rest}))
        smaller = next((c for c in candidates if c.lines and _try_case(c)[1]), None)
        if smaller is None:
            return case
        case = smaller


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--count", type=int, default=10_000, help="circuits to compare")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--reduce", type=int, metavar="SEED", help="print a reduced failing case")
    parser.add_argument("--cases", choices=CASE_KINDS, default="links")
    arguments = parser.parse_args()
    generate, expected = CASE_KINDS[arguments.cases]
    if arguments.reduce is not None:
        case = reduce_case(generate(arguments.reduce))
        pprint.pprint(case)
        compare_case(case)
        return
    counts = collections.Counter()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with multiprocessing.Pool(arguments.processes) as pool:
        results = pool.imap(_try_case, map(generate, seeds))
        for seed, (features, failure) in zip(seeds, results, strict=True):
            counts.update(features)
            if failure:
                print(f"seed {seed}: {failure.splitlines()[-1]}", flush=True)
    for feature, count in sorted(counts.items()):
        print(f"{count:6} {feature}")
    missing = sorted(expected - set(counts))
    if counts["FAILED"] or missing:
        sys.exit(f"{counts['FAILED']} circuits failed, and these features are missing: {missing}")


if __name__ == "__main__":
    main()
