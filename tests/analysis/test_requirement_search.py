import math
import random

import pytest

from qpunet.analysis.requirement_search import Measurement, Requirement, RequirementSearch
from qpunet.analysis.rows import Point


def run_search(requirement, compute_rate, rng, upper_bound=1e-15):
    """Return the answer and its cost, where each rate is known to the requested precision."""

    def measure_rate(value, precision):
        if (rate := compute_rate(value)) is None:
            return Measurement(value, None, precision)
        if rate < 1e-15:
            return Measurement(value, Point(0, 0, upper_bound), precision)
        rate *= math.exp(rng.gauss(0, math.log(precision) / 1.96))
        return Measurement(value, Point(rate, rate / precision, rate * precision), precision)

    measurements = [measure_rate(end, 3) for end in (requirement.low, requirement.high)]
    while probes := (search := RequirementSearch(requirement, measurements)).list_probes():
        measurements += [measure_rate(value, search.precision) for value in probes]
        assert len(measurements) < 40
    return search.find_answer(), len(measurements)


def test_intervals_cover_and_are_tight_on_curves_with_a_floor():
    rng, covered_count, probe_count = random.Random(5), 0, 0
    for _ in range(300):
        exponent, floor, expected = rng.uniform(2, 12), rng.uniform(0, 0.02), rng.uniform(0.9, 0.99)

        def compute_rate(fidelity, exponent=exponent, floor=floor, expected=expected):
            return min(0.5, 1e-9 * ((1 - fidelity + floor) / (1 - expected + floor)) ** exponent)

        requirement = Requirement("link.fidelity", 0.8, rng.choice([0.999, 1.0]), 1e-9, 1.3)
        answer, count = run_search(requirement, compute_rate, rng)
        low, high = answer.interval
        assert compute_rate(low) / compute_rate(high) < 12
        covered_count += low <= expected <= high
        probe_count += count
    assert covered_count >= 285
    assert probe_count < 300 * 9


def test_jump_across_the_target_is_located():
    requirement = Requirement("qpu.t2", 1.0, 100.0, 1e-6, 1.3)
    answer, _ = run_search(
        requirement, lambda t2: (1e-4 if t2 < 7 else 1e-6) / t2, random.Random(0)
    )
    assert 6.8 < answer.insufficient < 7 <= answer.sufficient < 7.2


@pytest.mark.parametrize(("target", "expected"), [(1e-1, 3), (3e-5, 5), (3e-12, 12)])
def test_integer_key_gives_the_first_value_that_suffices(target, expected):
    requirement = Requirement("network.comm_qubits", 1, 14, target, 1.3)
    answer, _ = run_search(requirement, lambda n: 0.1**n if n > 2 else None, random.Random(0))
    assert (answer.value, answer.interval) == (expected, (expected, expected))


def test_optimum_between_two_failing_ends_is_found():
    requirement = Requirement("link.cutoff", 1e-4, 1.0, 1e-6, 1.3)
    answer, _ = run_search(requirement, lambda t: 1e-9 / t + 1e-5 * t, random.Random(0))
    assert any(answer.interval[0] < root < answer.interval[1] for root in (1.01e-3, 0.099))


@pytest.mark.parametrize(("scale", "sufficient"), [(1e-3, None), (1e-9, 1.0)])
def test_range_on_one_side_of_the_target_has_no_value(scale, sufficient):
    requirement = Requirement("qpu.t2", 1.0, 100.0, 1e-6, 1.3)
    answer, _ = run_search(requirement, lambda t2: scale / t2, random.Random(0))
    assert (answer.value, answer.sufficient) == (None, sufficient)


@pytest.mark.parametrize(("target", "expected"), [(3e-4, 4), (3e-7, 7), (3e-12, 12)])
def test_refused_end_does_not_hide_the_first_value_that_suffices(target, expected):
    requirement = Requirement("circuit.distance", 3, 25, target, 1.3)
    answer, _ = run_search(requirement, lambda d: 0.1**d if d < 14 else None, random.Random(0))
    assert (answer.value, answer.interval) == (expected, (expected, expected))


def test_end_at_the_target_gives_a_sufficient_value_but_no_crossing():
    requirement = Requirement("circuit.distance", 3, 25, 1e-3, 1.3)
    answer, _ = run_search(requirement, lambda d: 0.1**d if d < 14 else None, random.Random(0))
    assert (answer.value, answer.interval, answer.sufficient) == (None, None, 4)


def test_only_valid_integers_are_measured():
    rates = {distance: 0.3**distance for distance in (6, 10, 12, 18, 24)}
    requirement = Requirement("circuit.distance", 6, 24, 2e-6, 1.3, list(rates))
    assert run_search(requirement, rates.__getitem__, random.Random(0))[0].value == 12


def test_optimum_that_is_not_shown_to_meet_the_target_gives_no_value():
    requirement = Requirement("link.cutoff", 1e-4, 1.0, 2e-7, 1.3)
    answer, _ = run_search(requirement, lambda t: 1e-9 / t + 1e-5 * t, random.Random(0))
    assert (answer.value, answer.interval, answer.sufficient) == (None, None, None)


@pytest.mark.parametrize("upper_bound", [1e-4, 1e-10])
@pytest.mark.parametrize(
    ("key", "ends", "ideal"),
    [("link.fidelity", (0.999, 1.0), 1), ("circuit.noise", (0.0, 1e-3), 0)],
)
def test_ideal_end_without_errors_is_never_the_worse_one(key, ends, ideal, upper_bound):
    requirement = Requirement(key, *ends, 1e-9, 1.3)
    answer, _ = run_search(requirement, lambda x: (x - ideal) ** 4, random.Random(0), upper_bound)
    assert (answer.value, answer.sufficient) == (None, ends[1 - ideal])


@pytest.mark.parametrize("missing_rate", [None, 0])
@pytest.mark.parametrize(("key", "ends"), [("circuit.distance", (3, 15)), ("qpu.t2", (3.0, 15.0))])
def test_better_end_without_a_rate_does_not_move_the_answer(key, ends, missing_rate):
    requirement = Requirement(key, *ends, 1e-6, 1.3)
    answer, _ = run_search(
        requirement, lambda x: 1e-5 * 0.1**x if x < 8 else missing_rate, random.Random(0), 1e-4
    )
    assert (answer.value, answer.sufficient) == (None, 3)


def test_crossing_is_found_although_the_better_end_has_only_an_upper_bound():
    rng, requirement = random.Random(0), Requirement("link.fidelity", 0.85, 1.0, 1e-9, 1.3)
    for _ in range(100):
        root = 10 ** rng.uniform(-4, -1)
        answer, _ = run_search(requirement, lambda f, r=root: 1e-9 * ((1 - f) / r) ** 3, rng, 1e-4)
        assert 0.6 < (1 - answer.sufficient) / root < 1.1


def test_first_integer_is_found_among_rates_in_any_order():
    rng, requirement = random.Random(0), Requirement("circuit.distance", 3, 25, 1e-6, 1.3)
    for _ in range(100):
        sufficient = rng.sample(range(4, 26), rng.randint(1, 8))
        rates = {d: rng.uniform(1, 9) * (1e-9 if d in sufficient else 1e-4) for d in range(3, 26)}
        answer, _ = run_search(requirement, rates.__getitem__, rng)
        assert answer.value == answer.sufficient == min(sufficient)


def test_integers_of_a_huge_range_are_counted_as_skipped():
    requirement = Requirement("network.data_qubits", 1, 10**9, 1e-6, 1.3)
    ends = [Measurement(value, Point(0.1, 0.09, 0.11), 3) for value in (1, 10**9)]
    assert RequirementSearch(requirement, ends).count_skipped_integers() == 10**9 - 2
    assert run_search(requirement, lambda _: 0.1, random.Random(0))[1] == 5


@pytest.mark.parametrize("high", [4, 8, 30])
@pytest.mark.parametrize("expected", [0, 1, 2])
def test_integer_range_from_zero_with_a_refused_high_end(high, expected):
    requirement = Requirement("link.purification_rounds", 0, high, 3e-6 * 10**expected, 1.3)
    answer, _ = run_search(requirement, lambda n: 1e-6 * 10**n if n < 4 else None, random.Random(0))
    assert answer.value == answer.sufficient == expected


@pytest.mark.parametrize("expected", [30, 120, 250])
def test_integer_search_on_a_flat_curve_ends_within_the_step_limit(expected):
    requirement = Requirement("network.comm_qubits", 1, 256, 1e-6, 1.3)
    measurements, probes = [], [1, 256]
    for _ in range(16):
        rates = {value: 1.5e-6 if value < expected else 1e-14 for value in probes}
        measurements += [Measurement(v, Point(r, r / 1.3, r * 1.3), 1.3) for v, r in rates.items()]
        probes = (search := RequirementSearch(requirement, measurements)).list_probes()
    assert (search.find_answer().value, search.count_skipped_integers()) == (expected, 0)
