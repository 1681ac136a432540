import itertools
import re

import numpy as np
import pytest
import stim
from rich.console import Console
from scipy import stats

from qpunet import Sweep
from qpunet.analysis.rows import Point, are_distinguishable
from qpunet.analysis.text_report import build_text_report
from qpunet.spec.estimates import build_empty_estimate
from qpunet.spec.rates import compute_confidence_interval
from tests.support.results import CODE_WITHOUT_BASIS, SURFACE_CODE, build_results

PARTITIONS = {"plan.partition": ["auto", "graph", "hypergraph", "random"]}


def build_sweep(axes, **keys):
    return Sweep(circuit=CODE_WITHOUT_BASIS, network={"qpu_count": 2}, sweep=axes, **keys)


def test_ranking_ties_and_pareto_front():
    outcomes = [(105, 20), (100, 30), (400, 10), (500, 25)]
    (group,) = build_results(build_sweep(PARTITIONS), outcomes).compare()["groups"]
    assert group["ranking"] == [1, 0, 2, 3]
    assert group["tied_with_best"] == [0]
    assert group["pareto_fronts"]["ebits_per_shot"] == [2, 0, 1]
    assert group["verdict"] == "#1 cannot be told apart from #0 at the shots taken."


def test_verdict_names_the_cuts_that_lower_the_circuit_distance():
    results = build_results(build_sweep(PARTITIONS), [(10, 20), (100, 30), (400, 10), (500, 25)])
    for result, after in zip(results.configurations[1:], (6, 5, 6), strict=True):
        result["plan"]["lowered_distance"] = {"before": 7, "after": after}
    (group,) = results.compare()["groups"]
    assert group["verdict"].endswith(
        "sampling error. #2 lowers the circuit distance from 7 to 5. "
        "#1, #3 lower the circuit distance from 7 to 6."
    )


def compare_partitions(*outcomes):
    results = build_results(build_sweep(PARTITIONS), outcomes)
    (group,) = results.compare()["groups"]
    return group, str(results)


@pytest.mark.parametrize("predictions", [*itertools.permutations([0.1, 1e-9, 1e-12])])
def test_predictions_order_no_measured_cuts(predictions):
    first, second, third = ({"predicted": predicted} for predicted in predictions)
    group, text = compare_partitions(first, second, "over budget", {"errors": 1} | third)
    assert (group["ranking"], group["ranks"], group["winner"]) == ([0, 1, 3], [1, 1, 3], None)
    assert group["unranked"] == [2] and "predicted" not in group["verdict"]
    assert re.search(r"`qpunet estimate 0123abcd` \(about [\d.]+ core-", text)


def test_cuts_without_errors_have_no_pareto_front():
    outcomes = ({"ebits": 10 * index, "predicted": 10**-index} for index in range(1, 5))
    group, text = compare_partitions(*outcomes)
    fronts = group["pareto_fronts_by_metric"] | {"faults": group["pareto_fronts"]}
    assert not any(front for by_cost in fronts.values() for front in by_cost.values())
    assert group["ranks"] == [1] * 4 and "~*" not in text


@pytest.mark.parametrize(
    ("outcomes", "changes", "is_advised"),
    [
        ([(0,), (0,)], {}, True),
        ([(3,), (3,)], {}, True),
        ([(40,), (42,)], {}, False),
        ([(40,), (100,), (41,)], {}, False),
        ([(0,), (0,)], {"engine_version": 1}, False),
        *(
            ([(0,), (0,)], {"estimate": build_empty_estimate(state, "reason", 1.3)}, False)
            for state in ("refused", "cancelled", "conflict", "failed", "running")
        ),
    ],
)
def test_estimate_is_advised_only_if_it_can_settle_the_tie(outcomes, changes, is_advised):
    axes = {"plan.partition": PARTITIONS["plan.partition"][: len(outcomes)]}
    results = build_results(build_sweep(axes), outcomes)
    for result in results.configurations:
        result |= changes
    (group,) = results.compare()["groups"]
    assert group["tied_with_best"]
    assert ("qpunet estimate" in str(results)) == is_advised


def test_cost_of_an_estimate_is_given_only_for_the_decoders_of_its_model():
    results = build_results(build_sweep(PARTITIONS, decoder="bp-ensemble"), [(0,)] * 4)
    assert "(with bp-ensemble, that can take core-hours or be refused)" in str(results)


def test_cost_of_a_correlated_estimate_follows_the_decoders_time():
    """The reference circuit at fidelity 0.95 took 6 to 7 core-minutes at this rate and time."""
    results = build_results(build_sweep(PARTITIONS, decoder="matching-correlated"), [(2,)] * 4)
    for result in results.configurations:
        result |= {"decoder": "matching-correlated", "logical_error_rate": 2e-5}
        result["plan"]["cpu_s_per_shot"] = {"sampling": 1.7e-4, "decoding": 5e-4}
    minutes = float(re.search(r"about ([\d.]+) core-minutes", str(results))[1])
    assert 4 * 6 / 2 < minutes < 4 * 6 * 2


@pytest.mark.parametrize(
    ("key", "values", "expected"),
    [
        (
            "link.override",
            [[{"qpus": [0, b], "fidelity": 0.9} for b in range(1, n)] for n in (3, 20)],
            ["fidelity=0.9 on 0-1 0-2", r"fidelity=0.9 on 19 links \(\w{6}\)"],
        ),
        (
            "network.topology",
            [[[a, (a + step) % 20] for a in range(20)] for step in (1, 3)],
            [r"20 links \(\w{6}\)"] * 2,
        ),
        ("network.data_qubits", [[50] * 8 + [20] * 12, [30] * 20], ["8x50 12x20", "20x30"]),
        (
            "qpu.override",
            [[{"qpus": [0, 1], "t2": t2}] for t2 in (125, "inf")],
            ["t2=125 s on 0 1", "t2=inf on 0 1"],
        ),
    ],
)
def test_lists_have_readable_and_distinct_labels(key, values, expected):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 20}, sweep={key: values})
    entries = build_results(sweep, [(1,), (2,)]).compare()["configurations"]
    labels = [entry["values"][key] for entry in entries]
    assert all(map(re.fullmatch, expected, labels)) and labels[0] != labels[1], labels


def test_zero_errors_without_predictions_share_a_rank():
    group, _ = compare_partitions(*({"faults": faults} for faults in (4.0, 3.0, 2.0, 1.0)))
    assert (group["ranks"], group["winner"]) == ([1, 1, 1, 1], None)


@pytest.mark.parametrize(
    ("predictions", "winner", "verdict"),
    [
        ([1e-4, 1e-30, 1e-20, 1e-5], 1, "#1 has the lowest predicted error rate"),
        ([1e-4, 4e-5, 1e-3, 1e-5], 3, "Predictions can misorder cuts"),
        ([1e-4, 2e-5, 1e-3, 1e-5], None, "#3, #1 are too close"),
        ([1e-4, 1.1e-5, 1e-3, 1e-5], None, "#3, #1 are too close"),
        ([1e-4, None, 1e-3, 1e-5], None, "no reliable prediction for #1."),
        ([None] * 4, None, "no reliable prediction for #0, #1, #2, #3."),
    ],
)
def test_plans_are_ranked_only_by_predictions(predictions, winner, verdict):
    plans = ({"shots": 0, "faults": i + 1, "predicted": p} for i, p in enumerate(predictions))
    group, _ = compare_partitions(*plans)
    assert group["winner"] == winner
    assert verdict in group["verdict"]
    assert bool(group["pareto_fronts"]["ebits_per_shot"]) == any(predictions)
    assert len(group["unranked"]) == predictions.count(None)


@pytest.mark.parametrize("state", ["queued", "running", "cancelled", "failed"])
def test_no_winner_while_a_rival_has_no_shots(state):
    group, _ = compare_partitions((1,), (500,), {"shots": 0, "state": state}, (900,))
    assert group["winner"] is None
    assert group["verdict"] == "No winner: there are no shots of #2."


def test_refused_cut_is_no_rival():
    group, _ = compare_partitions((1,), (500,), "over budget", (900,))
    assert group["winner"] == 0


def test_each_quantity_has_its_own_pareto_front():
    group, _ = compare_partitions(
        {"errors": 90, "ebits": 10, "faults": 1.0, "predicted": 1e-3},
        {"ebits": 20, "faults": 2.0, "predicted": 1e-6},
        {"ebits": 30, "faults": 3.0, "predicted": 1e-9},
        {"errors": 500, "ebits": 40, "faults": 0.5, "predicted": 1e-2},
    )
    fronts = {k: v["ebits_per_shot"] for k, v in group["pareto_fronts_by_metric"].items()}
    assert (fronts["predicted"], fronts["faults"]) == ([], [0, 3])
    for metric in ("rate", "round_rate", "sampled_rate"):
        assert fronts[metric] == group["pareto_fronts"]["ebits_per_shot"] == [0]


def test_the_tighter_of_sample_and_estimate_is_ranked():
    group, text = compare_partitions(
        {"estimated": 1e-9, "predicted": 1e-15},
        {"estimated": 1e-12, "predicted": 1e-10},
        {"errors": 1000, "estimated": 0.3},
        {"errors": 2000},
    )
    assert (group["ranking"], group["winner"]) == ([1, 0, 2, 3], 1)
    assert "lowest estimated error rate" in group["verdict"]
    assert "est. 1.00e-12" in text and "est. 3.33e-13" in text and "3.00e-1 " not in text


def test_cuts_are_compared_on_equal_hardware_with_their_own_reference():
    axes = {"qpu.t2": [1, 2], "plan.remote_gate": ["gate", "state"]}
    outcomes = [(10,), (90,), (50,), (5,), (2,), (1,)]
    groups = build_results(build_sweep(axes, uncut_reference=True), outcomes).compare()["groups"]
    assert [(group["label"], group["ranking"], group["references"]) for group in groups] == [
        ("t2=1 s", [0, 1], [4]),
        ("t2=2 s", [3, 2], [5]),
    ]


@pytest.mark.parametrize(
    "case",
    [
        {"link.purification_rounds": "auto"},
        {"decoder": "bposd"},
        {"network.qpu_count": 3},
        {"circuit.alternate_rounds": True},
    ],
)
def test_no_option_is_kept_from_the_ranking(case):
    sweep = build_sweep({"case": [{}, {"plan.remote_gate": "gate"}, case]})
    (group,) = build_results(sweep, [(500,), (900,), (10, 20)]).compare()["groups"]
    assert (group["ranking"], group["winner"]) == ([2, 0, 1], 2)


def test_a_file_is_ranked_with_its_alternating_rounds_and_no_other_file(tmp_path):
    paths = [tmp_path / f"{name}.stim" for name in ("memory_x", "memory_z")]
    for path in paths:
        circuit = stim.Circuit.generated(f"surface_code:rotated_{path.stem}", distance=3, rounds=3)
        circuit.to_file(path)
    axes = {"circuit.path": [*map(str, paths)], "circuit.alternate_rounds": [False, True]}
    sweep = Sweep(network={"qpu_count": 2}, sweep=axes)
    comparison = build_results(sweep, [(500,), (10,), (100,), (300,)]).compare()
    assert comparison["row_keys"] == ["circuit.alternate_rounds"]
    assert [group["ranking"] for group in comparison["groups"]] == [[1, 0], [2, 3]]
    assert [group["ranking"] for group in comparison["combined"]["groups"]] == [["1+3", "0+2"]]
    assert all(entry["same_plan_as"] is None for entry in comparison["configurations"])


def test_fixed_and_chosen_purification_can_be_the_same_plan():
    sweep = Sweep(
        circuit=stim.Circuit("R 0 1\nCX 0 1\nM 0 1"),
        network={"qpu_count": 3, "comm_qubits": 2},
        link={"fidelity": 0.8, "success_probability": 1},
        plan={"partition": [0, 1], "remote_gate": "gate"},
        sweep={"link.purification_rounds": [0, 1, "auto"]},
    )
    entries = sweep.plan().compare()["configurations"]
    assert [entry["same_plan_as"] for entry in entries] == [None, None, 1]


def test_uncut_rows_show_the_values_that_tell_them_apart():
    sweep = build_sweep({"circuit.noise": [0.001, 0.002]}, uncut_reference=True)
    assert re.search(r"uncut +3 +0\.002 ", str(build_results(sweep, [(9,), (90,), (1,), (5,)])))


def test_a_narrow_interval_is_printed_around_its_value():
    results = build_results(build_sweep({}), [{"errors": 104_000, "shots": 10**6}])
    assert re.search(r"1\.04e-1 +1\.03e-1\.\.1\.05e-1", str(results))


def test_networks_with_the_same_options_are_ranked_apart():
    sweep = build_sweep({"network.qpu_count": [2, 3], "plan.remote_gate": ["gate", "state"]})
    groups = build_results(sweep, [(500,), (900,), (90,), (10,)]).compare()["groups"]
    assert [group["winner"] for group in groups] == [0, 3]
    assert not any("Outside" in group["verdict"] for group in groups)


def test_verdict_names_a_better_case_on_other_hardware():
    sweep = build_sweep({"case": [{}, {"plan.remote_gate": "gate"}, {"link.cutoff": 1}]})
    groups = build_results(sweep, [(500,), (900,), (10,)]).compare()["groups"]
    assert groups[0]["verdict"].endswith("Outside this table, the rate is lower for #2.")


def test_options_that_give_the_same_plan_are_no_tie():
    same_plan = {"errors": 1, "routing_digest": "0b"}
    group, text = compare_partitions(same_plan, same_plan, (500,), (900,))
    assert (group["winner"], group["tied_with_best"]) == (0, [])
    assert "#0, #1 have the same plan" in text and "qpunet estimate" not in text


def test_seeds_are_pooled_and_not_ranked():
    sweep = build_sweep({"seed": [0, 1], "plan.remote_gate": ["gate", "state"]})
    results = build_results(sweep, [(100,), (150,), (300,), (150,)])
    comparison = results.compare()
    assert [row["indices"] for row in comparison["configurations"]] == [[0, 2], [1, 3]]
    assert comparison["groups"][0]["ranking"] == [1, 0]
    assert "#0 is pooled with #2" in str(results) and "20,000 committed" in str(results)
    assert "only the longest counts" not in str(results)
    text = str(build_results(build_sweep({"max_errors": [640, 1280]}), [(100,), (150,)]))
    assert "only the longest counts" in text and "10,000 committed" in text
    text = str(build_results(build_sweep({"batch_size": [64, 128]}), [(100,), (150,)]))
    assert "20,000 committed" in text


def test_engines_are_never_ranked_together():
    old = {"errors": 1, "engine_version": 1}
    results = build_results(build_sweep(PARTITIONS), [old, (100,), (500,), "over budget"])
    groups = results.compare()["groups"]
    assert [(g["ranking"], g["unranked"]) for g in groups] == [([0], []), ([1, 2], [3])]
    assert groups[0]["label"] == "engine_version=1" and "#0" not in groups[1]["verdict"]


def test_change_of_plan_is_marked_with_its_ebits():
    other_plan = {"errors": 500, "ebits": 4, "routing_digest": "0b"}
    sweep = build_sweep({"link.fidelity": [0.89, 0.87, 0.88]})
    text = str(build_results(sweep, [other_plan, (400,), (300,)]))
    assert "#2 to #0: the plan changes from fidelity=0.88 to 0.89 (8 to 4 ebits)" in text
    assert text.count("plan changes") == 1


def test_table_shows_the_decoder_only_if_it_differs():
    results = build_results(build_sweep(PARTITIONS), [(1,)] * 4)
    for result in results.configurations:
        result["decoder"] = "matching"
    assert "matching" not in str(results)
    results.configurations[2]["decoder"] = "bp-ensemble"
    assert re.search(r"hypergraph +bp-ensemble", str(results))


def test_different_circuits_are_never_ranked_together():
    sweep = build_sweep({"circuit.distance": [3, 5], "link.fidelity": [0.9, 0.99]})
    groups = build_results(sweep, [(9,), (3,), (7,), (1,)]).compare()["groups"]
    assert [group["ranking"] for group in groups] == [[1, 0], [3, 2]]


@pytest.mark.parametrize("mean_errors", [2, 30, 3000])
def test_equal_rates_are_rarely_called_different(mean_errors):
    def build_estimate(errors):
        return Point(errors / 10_000, *compute_confidence_interval(errors, 10_000))

    pairs = np.random.default_rng(0).binomial(10_000, mean_errors / 10_000, (4000, 2)).tolist()
    assert np.mean([are_distinguishable(*map(build_estimate, pair)) for pair in pairs]) < 0.06


def test_narrow_terminal_loses_columns_instead_of_splitting_numbers():
    axes = {"plan.partition": ["contiguous"], "plan.remote_gate": ["gate", "state"]}
    results = build_results(
        build_sweep(axes | {"plan.objective": ["accuracy", "ebits"]}), [(51,)] * 4
    )
    console = Console(width=70)
    with console.capture() as capture:
        console.print(build_text_report(results))
    assert capture.get().count("5.10e-3  3.8e-3..6.7e-3") == 4
    assert "10,000 committed shots each" in capture.get()


def test_table_shows_users_text_literally():
    sweep = build_sweep({"qpu.t2": [1, 2]}, name="[bold]name")
    text = str(build_results(sweep, [(0,), "line 3: \x1b[2J [red]"]))
    assert "[bold]name" in text
    assert r"#1 refused: line 3: \x1b[2J [red]" in text
    assert "below 3.7e-4" in text


@pytest.mark.parametrize("counts", [(0, 5), (0, 6), (1, 7), (1, 8), (3, 10), (3, 12)])
def test_few_errors_are_distinguished_as_by_the_exact_test(counts):
    points = [Point(n / 10**6, *compute_confidence_interval(n, 10**6)) for n in counts]
    assert are_distinguishable(*points) == (stats.binomtest(counts[0], sum(counts)).pvalue < 0.05)


def test_refused_uncut_row_does_not_hide_the_completed_reference():
    sweep = build_sweep({"case": [{"network.qpu_count": 1}, {}]}, uncut_reference=True)
    results = build_results(sweep, ["too few qubits", (50,), (5,)])
    (group,) = results.compare()["groups"]
    assert (group["references"], group["unmatched_uncut"]) == ([2], [0])
    assert "#0 refused: too few qubits" in str(results)


@pytest.mark.parametrize(("qpu_counts", "expected"), [([1, 2], [0, 1]), ([2], [2, 2])])
def test_reference_has_the_override_of_its_cut_or_none(qpu_counts, expected):
    overrides = [[{"qpus": [0], "t2": t2}] for t2 in (0.01, 100)]
    axes = {"network.qpu_count": qpu_counts, "qpu.override": overrides}
    sweep = Sweep(circuit=SURFACE_CODE, sweep=axes, uncut_reference=True)
    entries = build_results(sweep, [(50,)] * len(sweep)).compare()["configurations"]
    assert [entry["reference"] for entry in entries if not entry["is_uncut"]] == expected


def test_uncut_row_that_matches_no_cut_is_listed_with_its_values():
    sweep = build_sweep({"case": [{"network.qpu_count": 1, "qpu.t2": 7}, {}]})
    results = build_results(sweep, [(5,), (50,)])
    assert re.search(r"uncut +0 ", str(results))
    assert "#0 is the reference of no cut, with t2=7 s." in str(results)
    (group,) = results.compare()["groups"]
    assert (group["ranking"], group["references"]) == ([1], [])


def test_reference_matches_an_equal_override_of_all_qpus():
    cases = [
        {"network.qpu_count": count, "qpu.override": [{"qpus": [*range(count)], "t2": 0.1}]}
        for count in (1, 2)
    ]
    results = build_results(Sweep(circuit=SURFACE_CODE, sweep={"case": cases}), [(5,), (50,)])
    assert results.compare()["configurations"][1]["reference"] == 0


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"qpu.t2": 2}, 1),
        ({"qpu.override": [{"qpus": [0], "t2": 2}, {"qpus": [1], "t2": 2.0}]}, 1),
        ({"qpu.t2": 2, "qpu.override": [{"qpus": [1], "t2": 2}]}, 1),
        ({"qpu.override": [{"qpus": [0, 1], "t2": 3}]}, 2),
        ({"qpu.override": [{"qpus": [1], "t2": 2}]}, 0),
        ({"qpu.override": [{"qpus": [0], "t2": 3}, {"qpus": [1], "t2": 2}]}, 0),
        ({"qpu.override": [{"qpus": [0, 1], "t2": 2}, {"qpus": [1], "t1": 5}]}, 0),
    ],
)
def test_reference_has_the_values_that_all_qpus_of_a_cut_share(settings, expected):
    uncut_settings = [{}, {"qpu.override": [{"qpus": [0], "t2": 2}]}, {"qpu.t2": 3}]
    cases = [{"network.qpu_count": 1, **case} for case in uncut_settings]
    cases.append({"network.qpu_count": 2, **settings})
    results = build_results(Sweep(circuit=SURFACE_CODE, sweep={"case": cases}), [(5,)] * 4)
    assert results.compare()["configurations"][3]["reference"] == expected


def test_ranking_of_one_basis_names_no_overall_winner():
    def compare_bases(bases, errors):
        axes = {"circuit.basis": bases, "plan.remote_gate": ["gate", "state"]}
        sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
        return build_results(sweep, [(count,) for count in errors]).compare()

    (group,) = compare_bases(["z"], [100, 10])["groups"]
    assert (group["ranking"], group["winner"]) == ([1, 0], None)
    assert "#1 has the lowest error rate in the Z basis" in group["verdict"]
    assert "No overall winner" in group["verdict"]
    comparison = compare_bases(["z", "x"], [100, 10, 100, 900])
    assert not any("No overall winner" in group["verdict"] for group in comparison["groups"])
    assert comparison["combined"]["groups"][0]["winner"] == "2+0"


def test_schedules_with_equal_noise_but_other_times_are_not_pooled():
    sweep = build_sweep({"seed": [0, 0]})
    results = build_results(sweep, [(10,), (20,)])
    for result, duration_s in zip(results.configurations, (0.41, 0.37), strict=True):
        result["plan"]["predicted"] = {"mean_duration_s": duration_s}
    assert sorted(result["errors"] for result in results.merge().configurations) == [10, 20]


def test_label_that_reads_as_a_number_stays_a_text():
    sweep = build_sweep({"case": [{"label": "inf", "qpu.t2": "inf"}]})
    frame = build_results(sweep, [(10,)]).to_dataframe()
    assert (frame["label"][0], frame["qpu.t2"][0]) == ("inf", np.inf)


@pytest.mark.parametrize(
    ("last_z", "expected"),
    [({"routing_digest": "0b"}, [None, "3+9"]), ("refused", ["0+6", "3+9"])],
)
def test_x_plus_z_has_no_winner_while_a_cut_of_its_hardware_is_unpaired(last_z, expected):
    axes = {"circuit.basis": ["x", "z"], "qpu.t2": [1, 2], "plan.effort": [1, 2, 3]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    outcomes = [{"errors": count} for count in (100, 900, 10, 100, 900, 900) * 2]
    outcomes[8] = last_z
    groups = build_results(sweep, outcomes).compare()["combined"]["groups"]
    assert [group["winner"] for group in groups] == expected
    assert ("no X plus Z of #2, #8" in groups[0]["verdict"]) == (expected[0] is None)


def test_generator_without_bases_has_a_winner():
    circuit = SURFACE_CODE | {"generator": "color_code:memory_xyz"}
    sweep = Sweep(circuit=circuit, network={"qpu_count": 2}, sweep={"plan.effort": [1, 2]})
    results = build_results(sweep, [{"errors": n, "objective": "accuracy"} for n in (100, 10)])
    assert results.compare()["groups"][0]["winner"] == 1
