import itertools
import json

import pytest
from scipy import stats

from qpunet import Results, Sweep
from qpunet.analysis.rows import build_row
from qpunet.spec.results import build_configuration_result
from tests.support.commands import run_qpunet
from tests.support.results import SURFACE_CODE, build_estimate, build_plan, build_results


def run_once(outcome, **keys):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, **keys)
    return build_results(sweep, [outcome], sweep_id=repr(keys))


def list_counts(results):
    return [(result["errors"], result["committed_shots"]) for result in results.configurations]


def test_independent_seeds_pool():
    first = run_once({"errors": 10, "shots": 1000, "predicted": 0.5})
    second = run_once({"errors": 50, "shots": 3000, "estimated": 0.01}, seed=1, max_errors=50)
    second.configurations[0]["mean_duration_s"] = 0.005
    (result,) = first.merge(second).configurations
    assert (result["errors"], result["committed_shots"]) == (60, 4000)
    assert result["observable_errors"] == [60]
    expected = stats.binomtest(60, 4000).proportion_ci(method="exact")
    assert result["confidence_interval"] == pytest.approx(tuple(expected))
    assert result["mean_duration_s"] == pytest.approx(0.004)
    assert result["parameters"]["seed"] == [0, 1]
    assert result["costs"]["decoder_cpu_ns"] == 4 * 10**9
    assert result["estimate"]["logical_error_rate"] == 0.01


@pytest.mark.parametrize("keys", [{}, {"label": "b"}, {"shots": 5000}, {"estimate": {}}])
def test_one_seed_counts_once(keys):
    short, long = run_once({"errors": 1, "shots": 1000}), run_once((7, 8, 1.0, 5000), **keys)
    assert list_counts(short.merge(long)) == list_counts(long.merge(short, long)) == [(7, 5000)]


def test_the_tightest_estimate_is_kept():
    tight, wide = run_once({"estimated": 2e-9}), run_once({"estimated": 1e-9}, seed=1)
    wide.configurations[0]["estimate"]["confidence_interval"] = [1e-10, 1e-8]
    for merged in (tight.merge(wide), wide.merge(tight)):
        assert merged.configurations[0]["estimate"]["logical_error_rate"] == 2e-9


def test_merged_results_merge_again_without_counting_twice(tmp_path):
    first, second = run_once({"errors": 1, "shots": 1000}), run_once((2, 8, 1.0, 1000), seed=1)
    first.merge(second).write_files(tmp_path)
    merged = Results.from_file(tmp_path)
    assert merged.merge(merged, first) == merged
    longer = run_once({"errors": 30, "shots": 9000}, seed=1)
    assert list_counts(merged.merge(longer, second)) == [(31, 10_000)]


@pytest.mark.parametrize(
    ("outcome", "keys"),
    [
        ({}, {"link": {"fidelity": 0.9}}),
        ({}, {"decoder": "bposd"}),
        ({}, {"postselected_detectors": [0]}),
        ({"ebits": 9}, {}),
        ({"faults": 1.5}, {}),
        ({"routing_digest": "0b"}, {}),
        ({"engine_version": 1}, {}),
    ],
)
def test_different_experiments_stay_apart(outcome, keys):
    merged = run_once((1,)).merge(run_once({"errors": 2, **outcome}, seed=1, **keys))
    assert list_counts(merged) == [(1, 10_000), (2, 10_000)]
    assert len({row["label"] for row in merged.compare()["configurations"]}) == 2
    assert len(merged.to_task_stats()) == 2


@pytest.mark.parametrize("has_digest", [True, False])
def test_partition_files_count_by_content_and_not_by_name(has_digest, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "a.stim").write_text("CX 0 1\nM 0 1")

    def run_partition(name, qpus, seed):
        (tmp_path / name).write_text(json.dumps(qpus))
        plan = {"partition": name}
        sweep = Sweep(circuit="a.stim", network={"qpu_count": 2}, plan=plan, seed=seed)
        results = build_results(sweep, [{"errors": 10**seed, "partition": qpus}])
        if not has_digest:
            del results.configurations[0]["parameters"]["plan.partition_digest"]
        return results

    runs = [("cut.json", [0, 1], 0), ("cut.json", [1, 0], 1), ("copy.json", [0, 1], 2)]
    merged = Results.merge(*(run_partition(*run) for run in runs))
    assert list_counts(merged) == [(101, 20_000), (10, 10_000)]


def test_seed_that_a_json_tool_rounded_counts_once():
    original, rounded = (run_once((5,), seed=2**60 + offset) for offset in (1, 0))
    assert list_counts(original.merge(rounded)) == [(5, 10_000)]
    rounded.configurations[0]["outcome_digest"] = "0b"
    assert list_counts(original.merge(rounded)) == [(10, 20_000)]


def test_seeds_of_random_partitions_are_different_cuts():
    runs = [run_once((1,), seed=seed, plan={"partition": "random"}) for seed in (0, 1)]
    assert len(Results.merge(*runs).configurations) == 2


def test_more_shots_of_a_random_partition_keep_its_point_in_the_fit():
    def run_distances(distances, outcomes, batch_size):
        sweep = Sweep(
            circuit=SURFACE_CODE,
            network={"qpu_count": 2},
            plan={"partition": "random"},
            batch_size=batch_size,
            sweep={"circuit.distance": distances},
        )
        return build_results(sweep, outcomes, sweep_id=str(batch_size))

    merged = run_distances([3, 5], [(400,), (100,)], 1024).merge(run_distances([5], [(90,)], 512))
    assert list_counts(merged) == [(400, 10_000), (190, 20_000)]
    [fit] = merged.fit()["fits"]
    assert len(fit["points"]) == 2


def test_refusal_stays_unless_another_run_has_shots():
    refused = run_once("too few slots")
    assert refused.merge(refused).configurations[0]["reason"] == "too few slots"
    assert list_counts(refused.merge(run_once((3,)))) == [(3, 10_000)]


def test_results_without_newer_keys_pool_with_their_defaults():
    old = run_once((1,))
    (result,) = old.configurations
    for key in ("estimate", "reused_shots", "predicted_error_rate"):
        del result[key]
    for key in ("label", "link.pair_bias", "qpu.tick_barrier", "plan.effort", "plan.file"):
        del result["parameters"][key]
    del (
        result["parameters"]["plan.prefetch_depth"],
        result["parameters"]["circuit.noise_model"],
        result["parameters"]["circuit.alternate_rounds"],
    )
    assert list_counts(old.merge(run_once((2,), seed=1))) == [(3, 20_000)]


def test_one_seed_pools_across_batch_sizes(tmp_path):
    default = run_once({"errors": 1, "batch_size": 64, "stream_batch_size": 1024})
    equal, other = (run_once({"errors": 2, "shots": 9000}, batch_size=n) for n in (1024, 64))
    assert list_counts(default.merge(equal)) == [(1, 10_000)]
    other.merge(default).write_files(tmp_path)
    merged = Results.from_file(tmp_path)
    assert list_counts(merged) == list_counts(merged.merge(equal, other, default)) == [(3, 19_000)]


@pytest.mark.parametrize(("batch_size", "expected"), [(1024, 1), (64, 1), (32, 2), (1000, 2)])
def test_unrecorded_default_batch_size_never_counts_a_shot_twice(batch_size, expected):
    default = run_once({"errors": 1, "batch_size": 64})
    merged = default.merge(run_once((1,), batch_size=batch_size))
    assert (
        list_counts(merged) == list_counts(merged.merge(default)) == [(expected, expected * 10_000)]
    )


@pytest.mark.parametrize("seed", [0, 2])
@pytest.mark.parametrize("state", ["failed", "cancelled"])
def test_pooled_run_that_did_not_complete_is_shown(state, seed):
    stopped = run_once({"shots": 100, "state": state}, seed=1)
    stopped.configurations[0]["reason"] = "the decoder raised"
    merged = run_once((1,), seed=seed).merge(stopped)
    assert merged["state"] == merged.configurations[0]["state"] == state
    assert "seed 1: the decoder raised" in str(merged)
    assert merged.merge(run_once((1,), seed=1))["state"] == "completed"


@pytest.mark.parametrize("evidence", ["shots", "conflict", "estimate"])
def test_refuted_estimate_does_not_survive_a_merge(evidence):
    outcome = {"errors": 30} if evidence == "shots" else {"estimated": 1e-8}
    wrong, other = run_once({"estimated": 1e-13}), run_once(outcome, seed=1)
    if evidence == "conflict":
        estimate = other.configurations[0]["estimate"]
        estimate |= dict.fromkeys(estimate) | {"state": "conflict", "run_count": 12}
    for merged in (wrong.merge(other), other.merge(wrong).merge(wrong)):
        estimate = merged.configurations[0]["estimate"]
        assert (estimate["state"], estimate["logical_error_rate"]) == ("conflict", None)
        assert not merged.to_dataframe()["rate_is_estimated"].any()


def test_stored_estimate_that_its_shots_refute_is_not_ranked():
    frame = run_once({"errors": 30, "estimated": 1e-13}).to_dataframe()
    assert frame["rate"].tolist() == [0.003]


def test_estimate_of_an_older_engine_stays_with_its_result():
    old = run_once({"estimated": 1e-13, "engine_version": 3})
    merged = old.merge(run_once((0,), seed=1)).configurations
    assert [bool(result["estimate"]) for result in merged] == [True, False]


def test_estimate_of_another_engine_than_its_counts_is_not_their_rate():
    upgraded = run_once({"estimated": 1e-13, "engine_version": 3})
    upgraded.configurations[0]["estimate"]["has_other_plan"] = True
    assert not upgraded.to_dataframe()["rate_is_estimated"].any()
    assert "not ranked or fitted" in str(upgraded.compare())
    own = run_once({"estimated": 1e-8, "engine_version": 3}, seed=1)
    assert upgraded.merge(own).to_dataframe()["rate"].tolist() == [1e-8]


def test_estimate_from_before_an_upgrade_stays_the_rate():
    upgraded = run_once({"estimated": 1e-8, "engine_version": 3})
    expected = upgraded.compare()["configurations"][0]["points"]["round_rate"]
    (result,) = upgraded.configurations
    estimate = build_estimate(1e-13)
    estimate |= {"has_other_plan": True, "own_plan_estimate": build_estimate(1e-8)}
    (configuration,) = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}).configurations
    served = build_configuration_result(
        0, configuration, "completed", plan=build_plan(), estimate=estimate
    )
    result["estimate"] = served["estimate"]
    for results in (upgraded, upgraded.merge(upgraded)):
        assert results.to_dataframe()["rate"].tolist() == [1e-8]
        assert results.compare()["configurations"][0]["points"]["round_rate"] == expected


def test_merge_of_an_earlier_release_does_not_hide_a_known_batch_size():
    default = {"errors": 10, "engine_version": 3, "batch_size": 8192}
    runs = [run_once(default, seed=seed) for seed in range(2)]
    old_merge = runs[0].merge(runs[1])
    for run in old_merge.configurations[0]["pooled_from"]:
        del run["batch_size"]
    small = [run_once(default | {"batch_size": 64}, seed=seed, batch_size=64) for seed in range(2)]
    assert list_counts(old_merge.merge(small[0])) == [(30, 30_000)]
    assert old_merge.merge(old_merge).configurations[0]["plan"]["batch_size"] == 8192
    for first, *others in itertools.permutations([old_merge, runs[1], small[1]]):
        assert list_counts(first.merge(*others)) == [(30, 30_000)]


def test_conflict_between_the_seeds_of_one_sweep_has_a_note():
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"seed": [0, 1]})
    results = build_results(sweep, [{"estimated": 1e-8}, {"estimated": 1e-12}])
    (note,) = results.compare()["notes"]
    assert "#0" in note and "two estimates give 1.00e-12 and 1.00e-08" in note


def run_with_decoder_version(version, errors, seed=0, distances=(3,)):
    keys = {"decoder": "relay-bp", "seed": seed, "sweep": {"circuit.distance": list(distances)}}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2, "data_qubits": 100}, **keys)
    results = build_results(sweep, [{"errors": errors // each} for each in distances])
    for result in results.configurations:
        result["decoder_version"] = version
    return results


@pytest.mark.parametrize("seed", [0, 1])
def test_versions_of_a_decoder_do_not_pool(seed):
    old, new = run_with_decoder_version("1", 90), run_with_decoder_version("2", 30, seed)
    merged = old.merge(new, run_with_decoder_version("2", 30, 2))
    assert list_counts(merged) == list_counts(merged.merge(new)) == [(30, 10_000), (20, 20_000)]


@pytest.mark.parametrize(("version", "expected"), [("1", [[3, 5, 7, 9]]), ("2", [[3, 5], [7, 9]])])
def test_versions_of_a_decoder_are_fitted_apart(version, expected):
    small = run_with_decoder_version("1", 900, distances=(3, 5))
    merged = small.merge(run_with_decoder_version(version, 900, distances=(7, 9)))
    assert [fit["distances"] for fit in merged.fit()["fits"]] == expected


def test_row_of_both_bases_has_their_decoder_version():
    generators = [f"surface_code:rotated_memory_{basis}" for basis in "xz"]
    keys = {"network": {"qpu_count": 2}, "sweep": {"circuit.generator": generators}}
    results = build_results(Sweep(circuit=SURFACE_CODE, **keys), [(1,), (2,)])
    for result in results.configurations:
        result["decoder_version"] = "1"
    assert results.to_dataframe()["decoder_version"].tolist() == ["1"] * 3


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize(
    "cause",
    [None, "another machine has refuted a worker's batch", "a host cannot use a worker's plan"],
)
def test_refuted_counts_are_neither_pooled_nor_compared(tmp_path, cause, seed):
    """Release 0.4 had no `disputed`, and named the `cause` in `reason`."""
    refuted = run_once({"errors": 1, "shots": 9000}, seed=seed)
    refuted.configurations[0]["disputed"] = True
    if cause:
        del refuted.configurations[0]["disputed"]
        refuted.configurations[0].update(state="cancelled", reason=f"cancelled by ada; {cause}")
        (tmp_path / "results.json").write_text(json.dumps({**refuted, "version": 1}))
        refuted = Results.from_file(tmp_path)
    assert refuted.merge(refuted).configurations[0]["disputed"]
    correct = run_once({"errors": 15, "shots": 1000})
    for merged in (refuted.merge(correct), correct.merge(refuted.merge(refuted))):
        assert list_counts(merged) == [(15, 1000)]
    assert "rate" not in build_row(refuted.configurations[0]).points
    assert not refuted.to_task_stats()
    for results in (refuted, refuted.merge(run_once({"errors": 2}, decoder="bposd"))):
        results.compare()
        results.write_files(tmp_path / str(len(results.configurations)))


def test_only_the_flag_makes_a_result_disputed():
    results = run_once({"errors": 1})
    results.configurations[0]["reason"] = "a host cannot use a worker's plan"
    assert [stats.errors for stats in Results(results).to_task_stats()] == [1]


def test_a_disputed_estimate_is_neither_merged_nor_compared():
    disputed = run_once({"errors": 1, "estimated": 1e-4})
    disputed.configurations[0]["estimate"]["disputed"] = True
    for results in (disputed, disputed.merge(run_once({"errors": 1}, seed=1))):
        assert not build_row(results.configurations[0]).points["rate"].is_estimated
    [merged] = disputed.merge(run_once({"errors": 1, "estimated": 2e-4}, seed=1)).configurations
    assert merged["estimate"]["logical_error_rate"] == 2e-4


@pytest.mark.parametrize("change", ["engine_version", "decoder_version", "none"])
def test_a_superseded_result_never_pools_with_its_successor(change):
    superseded = run_once({"errors": 3, "shots": 1000, "state": "superseded"})
    successor = run_once({"errors": 20, "shots": 5000})
    if change != "none":
        superseded.configurations[0][change] = {"engine_version": 6, "decoder_version": "1"}[change]
    expected = [(3, 1000)] * (change != "none") + [(20, 5000)]
    assert list_counts(superseded.merge(successor)) == expected


def build_run(sweep_id, errors, digest, **changes):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, batch_size=512)
    results = build_results(sweep, [(errors,)], sweep_id)
    results.configurations[0].update(outcome_digest=digest, **changes)
    return results


@pytest.mark.parametrize("digests", ["ab", "ba"])
def test_a_file_that_was_saved_before_a_dispute_does_not_restore_its_counts(digests):
    saved, rerun = build_run("1", 795, digests[0]), build_run("2", 810, digests[1])
    disputed = build_run("1", 795, digests[0], disputed=True, reason="contradicted")
    assert saved.merge(disputed).configurations[0]["disputed"]
    (result,) = saved.merge(disputed, rerun).configurations
    assert (result["errors"], result["disputed"]) == (810, False)
    assert saved.merge(rerun).configurations[0]["disputed"]
    confirmation = build_run("2", 795, digests[0])
    assert not saved.merge(disputed, confirmation).configurations[0]["disputed"]


def test_merge_of_a_disputed_result_exits_with_1(tmp_path):
    build_run("1", 795, "0a", disputed=True, reason="contradicted").write_files(tmp_path / "input")
    run_qpunet("merge", tmp_path / "input", "-o", tmp_path / "output", expected_code=1)


def build_round_estimate(rate):
    return build_estimate(rate) | {"confidence_interval_per_round": None}


def test_rerun_that_reuses_the_shots_keeps_its_own_estimate():
    disputed = build_run("1", 0, "a", estimate=build_round_estimate(1e-7) | {"disputed": True})
    rerun = build_run("2", 0, "a", estimate=build_round_estimate(2e-7), reused_shots=10_000)
    for merged in (disputed.merge(rerun), rerun.merge(disputed)):
        estimate = merged.configurations[0]["estimate"]
        assert (estimate["logical_error_rate"], estimate.get("disputed")) == (2e-7, None)
    saved = build_run("1", 0, "a", estimate=build_round_estimate(1e-7))
    assert saved.merge(disputed).configurations[0]["estimate"]["disputed"]
