"""What `solve` concludes from rates with a closed form."""

import pytest
import stim

from qpunet import InvalidInputError, Sweep
from qpunet.client.solving import Solver
from tests.support.results import SURFACE_CODE, build_results

SHOT_COUNT = 1_000_000


class ClosedFormRunner:
    """`describe_outcome` gives a configuration's arguments of `build_result`, or its refusal."""

    def __init__(self, describe_outcome):
        self.describe_outcome, self.sweeps = describe_outcome, []

    def submit_or_resume(self, sweep, *, scope):
        self.sweeps.append(sweep)
        return str(len(self.sweeps) - 1)

    def estimate(self, sweep_id, *, precision):
        return {}

    def wait_for_results(self, sweep_id, *, show_progress):
        sweep = self.sweeps[int(sweep_id)]
        outcomes = [*map(self.describe_outcome, sweep.configurations)]
        results = build_results(sweep, outcomes, sweep_id)
        for result, outcome in zip(results.configurations, outcomes, strict=True):
            if isinstance(outcome, dict):
                result["decoder"] = outcome.get("decoder", result["decoder"])
        return results


def build_outcome(rate, **changes):
    return {"errors": round(rate * SHOT_COUNT), "shots": SHOT_COUNT, **changes}


def solve_closed_form(key, ends, target, describe_outcome, rounds=1, qpu_count=2):
    sweep = Sweep(circuit=SURFACE_CODE | {"rounds": rounds}, network={"qpu_count": qpu_count})
    solver = Solver(sweep, key, ends, target, 1.3)
    (solution,) = solver.solve(ClosedFormRunner(describe_outcome), show_progress=False)["solutions"]
    return solution


def test_ends_that_meet_the_target_say_nothing_about_the_integers_between_them():
    solution = solve_closed_form(
        "network.data_qubits", (9, 14), 0.01, lambda _: build_outcome(1e-3)
    )
    assert solution["sufficient_ranges"] == [[9, 9], [14, 14]]


@pytest.mark.parametrize(
    ("qpu_count", "other_digest", "expected"),
    [(1, "0a", [[1, 9]]), (1, "0b", [[1, 1], [9, 9]]), (2, "0a", [[1, 1], [9, 9]])],
)
def test_ends_are_joined_only_if_the_planner_has_no_choice(qpu_count, other_digest, expected):
    def describe_outcome(configuration):
        digest = "0a" if configuration.qpu.t2 < 2 else other_digest
        return build_outcome(1e-3, routing_digest=digest)

    solution = solve_closed_form("qpu.t2", (1.0, 9.0), 0.01, describe_outcome, 1, qpu_count)
    assert solution["sufficient_ranges"] == expected


@pytest.mark.parametrize(("other_digest", "expected"), [("0a", [[1, 9]]), ("0b", [[1, 1], [9, 9]])])
def test_ends_are_joined_if_a_plan_file_gives_both_one_routing(tmp_path, other_digest, expected):
    def describe_outcome(configuration):
        digest = "0a" if configuration.qpu.t2 < 2 else other_digest
        return build_outcome(1e-3, routing_digest=digest)

    settings = {"circuit": SURFACE_CODE | {"rounds": 1}, "network": {"qpu_count": 2}}
    (path := tmp_path / "plan.json").write_text(Sweep(settings).export_plan())
    solver = Solver(Sweep(settings, plan={"file": str(path)}), "qpu.t2", (1.0, 9.0), 0.01, 1.3)
    (solution,) = solver.solve(ClosedFormRunner(describe_outcome), show_progress=False)["solutions"]
    assert solution["sufficient_ranges"] == expected


@pytest.mark.parametrize(("key", "ends"), [("network.comm_qubits", (1, 8)), ("qpu.t2", (1.0, 8.0))])
def test_no_value_is_given_unless_one_is_measured_to_meet_the_target(key, ends):
    def describe_outcome(configuration):
        is_better = configuration.network.comm_qubits > 5 or 5 < configuration.qpu.t2 <= 8
        return build_outcome(2.05e-3 if is_better else 0.01)

    solution = solve_closed_form(key, ends, 2e-3, describe_outcome)
    assert (solution["value"], solution["confidence_interval"]) == (None, None)
    assert solution["sufficient_ranges"] == []


def test_refused_end_does_not_hide_a_miss_beyond_the_answer():
    def describe_outcome(configuration):
        capacity = configuration.network.data_qubits
        return "too small" if capacity < 9 else build_outcome(1e-3 if capacity in (9, 16) else 0.1)

    solution = solve_closed_form("network.data_qubits", (8, 16), 0.01, describe_outcome)
    assert (solution["value"], solution["sufficient_side"]) == (9, None)
    assert "only a part of the range suffices" in solution["reason"]


def test_side_is_higher_if_the_rate_falls_with_the_key():
    solution = solve_closed_form(
        "qpu.t2", (1.0, 100.0), 0.01, lambda c: build_outcome(0.1 / c.qpu.t2)
    )
    assert solution["sufficient_side"] == "higher"


def test_side_is_lower_if_the_rate_rises_with_the_key():
    solution = solve_closed_form(
        "circuit.noise", (1e-3, 0.1), 0.01, lambda c: build_outcome(c.circuit.noise), qpu_count=1
    )
    assert solution["sufficient_side"] == "lower"
    assert solution["sufficient_ranges"] == [[1e-3, solution["sufficient_value"]]]


def test_one_decoder_serves_the_whole_range():
    def describe_outcome(configuration):
        has_heralds = configuration.link.erasure_probability > 0
        if has_heralds or configuration.decoder == "matching-correlated":
            return build_outcome(1e-3, decoder="matching-correlated")
        return build_outcome(1e-2)

    solution = solve_closed_form("link.erasure_probability", (0.0, 0.01), 3e-3, describe_outcome)
    assert (solution["value"], solution["decoder"]) == (None, "matching-correlated")
    assert solution["sufficient_ranges"] == [[0, 0], [0.01, 0.01]]


def test_saturated_rate_never_suffices():
    """A rate of 0.499 per shot is 0.003 per round, but the observable may be random."""
    solution = solve_closed_form("qpu.t2", (1.0, 9.0), 0.1, lambda _: build_outcome(0.4985), 1000)
    assert (solution["sufficient_value"], solution["sufficient_ranges"]) == (None, [])
    assert "as wrong as a random one" in solution["reason"]


@pytest.mark.parametrize(
    ("key", "ends"),
    [
        ("circuit.distance", (3, 9)),
        ("circuit.included_noise", (0.01, 0.1)),
        ("rounds", (3, 9)),
        ("seed", (1, 9)),
        ("link.fidelity", (0.9, 0.99)),
    ],
)
def test_key_that_cannot_change_the_experiment_is_invalid(key, ends):
    circuit = stim.Circuit("X_ERROR(0.1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]")
    sweep = Sweep(circuit=circuit, rounds=1, network={"qpu_count": 1})
    with pytest.raises(InvalidInputError, match=key):
        Solver(sweep, key, ends, 0.01, 1.3)


@pytest.mark.parametrize(
    ("key", "ends", "settings"),
    [
        ("link.fidelity", (0.5, 0.9), {"link.override": [{"qpus": [0, 1], "fidelity": 0.99}]}),
        ("link.deadline", (1, 9), {"network.switch": [{"deadline": 5}]}),
        ("qpu.t2", (1, 9), {"qpu.override": [{"qpus": [0, 1], "t2": 5}]}),
    ],
)
def test_key_that_is_replaced_everywhere_is_invalid(key, ends, settings):
    settings = settings | {"circuit": SURFACE_CODE}
    with pytest.raises(InvalidInputError, match=f"{key} has no effect"):
        Solver(Sweep(settings, network={"qpu_count": 2}), key, ends, 0.01, 1.3)
    if "network.switch" in settings:
        settings["network.switch"] = [{"qpus": [0, 1], "deadline": 5}]
    Solver(Sweep(settings, network={"qpu_count": 3}), key, ends, 0.01, 1.3)


@pytest.mark.parametrize("key", ["qpu.protocol_error", "qpu.attempt_dephasing", "plan.effort"])
def test_key_of_the_cut_is_invalid_on_one_qpu(key):
    with pytest.raises(InvalidInputError, match=f"{key} has no effect"):
        Solver(Sweep(circuit=SURFACE_CODE, network={"qpu_count": 1}), key, (0.1, 0.4), 0.01, 1.3)


@pytest.mark.parametrize(
    "axis",
    [
        {"seed": [0, 1]},
        {"case": [{"label": "today", "qpu.t2": 1}, {"label": "later", "qpu.t2": 9}]},
    ],
)
def test_labels_and_seeds_do_not_separate_the_bases(axis):
    axes = {"circuit.basis": ["x", "z"], **axis}
    sweep = Sweep(circuit=SURFACE_CODE | {"rounds": 1}, network={"qpu_count": 2}, sweep=axes)
    runner = ClosedFormRunner(lambda c: build_outcome(0.1 / c.qpu.t2))
    solver = Solver(sweep, "qpu.t2", (1.0, 100.0), 0.01, 1.3)
    (solution,) = solver.solve(runner, show_progress=False)["solutions"]
    assert solution["value"] == pytest.approx(20, rel=0.05)
    assert (solution["indices"], solution["parameters"]["label"]) == ([0, 2], None)


@pytest.mark.parametrize(("qpu_count", "has_gaps"), [(1, False), (2, True)])
def test_side_is_qualified_unless_all_of_it_is_shown_to_suffice(qpu_count, has_gaps):
    solution = solve_closed_form(
        "qpu.t2", (1.0, 100.0), 0.01, lambda c: build_outcome(0.1 / c.qpu.t2), 1, qpu_count
    )
    assert ("higher values that were not measured" in (solution["reason"] or "")) == has_gaps


def test_misses_are_claimed_only_for_the_measured_values():
    def describe_outcome(configuration):
        return build_outcome(1e-3 if 16 < configuration.qpu.t2 < 18 else 0.1)

    solution = solve_closed_form("qpu.t2", (1.0, 100.0), 0.01, describe_outcome)
    assert solution["reason"].startswith(f"all {len(solution['points'])} measured values miss")


@pytest.mark.parametrize(("bases", "has_note"), [(["z"], True), (["x", "z"], False)])
def test_answer_for_one_basis_says_that_x_plus_z_can_miss(bases, has_note):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"circuit.basis": bases})
    runner = ClosedFormRunner(lambda c: build_outcome(0.1 / c.qpu.t2))
    solver = Solver(sweep, "qpu.t2", (1.0, 100.0), 0.01, 1.3)
    (solution,) = solver.solve(runner, show_progress=False)["solutions"]
    assert solution["sufficient_value"]
    assert ("X plus Z can miss" in solution["reason"]) == has_note
