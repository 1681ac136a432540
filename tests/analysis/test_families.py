"""Which results one fit joins, and what it says about the others."""

import itertools

import pytest
import stim

from qpunet import InvalidInputError, Results, Sweep
from tests.support.results import SURFACE_CODE, build_results, convert_to_format_1, list_cases

FIDELITIES = {"link.fidelity": [0.9, 0.95]}


def run_cases(cases, axes=FIDELITIES, circuit=SURFACE_CODE, **keys):
    sweep = Sweep(circuit=circuit, network={"qpu_count": 2}, sweep={"case": cases, **axes}, **keys)
    sizes = (2 * configuration.circuit.distance**2 - 1 for configuration in sweep.configurations)
    return build_results(sweep, [{"errors": 100, "qubit_count": size} for size in sizes])


def list_labels(results):
    document = results.fit()
    assert document["left_out"] == []
    assert convert_to_format_1(results).fit() == document
    return [fit["label"] for fit in document["fits"]]


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("qpu.t1", 20),
        ("link.attempt_time", 1),
        ("link.purification_rounds", 1),
        ("decoder", "bposd"),
        ("circuit.noise_model", "si1000"),
        ("circuit.alternate_rounds", True),
        ("plan.remote_gate", "state"),
        ("network.topology", "line"),
        ("postselected_detectors", "all"),
        ("circuit.generator", "surface_code:unrotated_memory_x"),
    ],
)
def test_different_experiments_are_joined_only_on_request(key, value):
    results = run_cases([{"circuit.distance": 3, key: value}, {"circuit.distance": 5}])
    key = key.removesuffix(".generator")
    with pytest.raises(InvalidInputError, match=rf"the other distances differ in {key}\)"):
        results.fit()
    assert "suppression" not in str(results)
    (axis,) = [axis for axis in results.compare()["axes"] if axis["key"] == "circuit.distance"]
    assert len(axis["curves"]) == 4
    assert key in results.fit(vary=[key])["fits"][0]["varies_with_distance"]


def test_engines_are_never_fitted_together():
    results = run_cases(list_cases("circuit.distance", [3], [5]), {})
    results.configurations[0]["engine_version"] = 1
    with pytest.raises(InvalidInputError, match="differ in engine_version"):
        results.fit()
    with pytest.raises(InvalidInputError, match="vary = 'engine_version'"):
        results.fit(vary=["engine_version"])


@pytest.mark.parametrize(
    ("key", "series", "expected"),
    [
        ("circuit.rounds", [(3, 5, 9), (9, 15, 27)], ["rounds=3/5/9", "rounds=9/15/27"]),
        ("circuit.rounds", [(3, 5, 9), (5, 5, 5)], ["rounds=3/5/9", "rounds=5"]),
        ("circuit.rounds", [(n, n, n) for n in (3, 5, 9)], ["rounds=3", "rounds=5", "rounds=9"]),
        ("network.qpu_count", [(1, 1, 4), (6, 6, 6)], ["qpu_count=1/4", "qpu_count=6"]),
        ("network.qpu_count", [(2, 7, 7)], [""]),
    ],
)
def test_each_rule_of_size_has_its_own_fit(key, series, expected):
    pairs = (pair for values in series for pair in zip((3, 5, 9), values, strict=True))
    assert list_labels(run_cases(list_cases(f"circuit.distance {key}", *pairs))) == expected


def test_labels_decide_what_no_rule_does():
    rows = [(3, 2, "few"), (5, 3, "few"), (3, 4, "many"), (5, 9, "many")]
    keys = "circuit.distance network.qpu_count"
    with pytest.raises(InvalidInputError, match=r"several values of network\.qpu_count"):
        run_cases(list_cases(keys, *(row[:2] for row in rows))).fit()
    fits = run_cases(list_cases(f"{keys} label", *rows)).fit()["fits"]
    assert [fit["varies_with_distance"]["network.qpu_count"] for fit in fits] == [[2, 3], [4, 9]]


def test_further_results_are_pooled_or_named_and_change_no_other_point():
    grid = run_cases(list_cases("circuit.distance", [3], [5], [7]))
    point = {"circuit.distance": 7, "link.fidelity": 0.9}
    changes = [{"seed": 1, "label": "rerun"}, {"circuit.rounds": 70}, {"decoder": "bposd"}]
    document = grid.merge(run_cases([point | change for change in changes], {})).fit()
    (fit,) = document["fits"]
    assert [p["committed_shots"] // 10_000 for p in fit["points"]] == [1, 1, 2, 1, 1, 1]
    assert "Pooled seeds 0, 1 at distance=7, fidelity=0.9." in fit["notes"]
    rounds, decoder = (entry["note"] for entry in document["left_out"])
    assert "rounds=70" in rounds and "differ in decoder" in decoder
    assert "below min_distance = 5" in grid.fit(min_distance=5)["left_out"][0]["note"]


def test_quantities_in_a_fixed_ratio_are_one_noise_scale():
    keys = "circuit.noise qpu.protocol_error link.fidelity qpu.t2"
    rows = [(p, p, 1 - ratio * p, 0.01 / p) for ratio in (7, 10) for p in (0.001, 0.002, 0.003)]
    fits = run_cases(list_cases(keys, *rows), {"circuit.distance": [3, 5]}).fit()["fits"]
    assert [len(fit["points"]) for fit in fits] == [6, 6]
    assert set(fits[0]["varies_with_x"]) == set(keys.split()) - {fits[0]["x_key"]}


def list_points(results):
    return [{(p["distance"], p["x"]) for p in fit["points"]} for fit in results.fit()["fits"]]


@pytest.mark.parametrize("convert", [lambda results: results, convert_to_format_1])
@pytest.mark.parametrize(
    "case", [{"circuit.noise": 0.003, "qpu.t2": 10}, {"circuit.noise": 0.003, "qpu.t1": 50}]
)
def test_further_case_does_not_regroup_a_noise_scale(case, convert):
    cases = list_cases("circuit.noise qpu.t2", (0.001, 10), (0.002, 5), (0.004, 2.5))
    axes = {"circuit.distance": [3, 5, 7]}
    (expected,) = list_points(convert(run_cases(cases, axes)))
    assert len(expected) == 9
    assert expected in list_points(convert(run_cases([*cases, case], axes)))


@pytest.mark.parametrize("other_size", [(3, 4), (5, 9), (7, 2), (7, 3)])
def test_result_of_another_sweep_does_not_regroup_a_declared_series(other_size):
    keys = "circuit.distance network.qpu_count"
    results = run_cases(list_cases(keys, (3, 2), (5, 3), (7, 4)))
    distance, qpu_count = other_size
    other = run_cases([{"network.qpu_count": qpu_count}], {}, SURFACE_CODE | {"distance": distance})
    document = results.merge(other).fit()
    assert results.fit()["fits"][0]["points"] in [fit["points"] for fit in document["fits"]]
    if qpu_count == 9:
        assert "several values of network.qpu_count" in document["left_out"][0]["note"]
    else:  # It forms a further series with the point that has as many QPUs.
        assert qpu_count in [fit["parameters"]["network.qpu_count"] for fit in document["fits"]]


def test_sweeps_with_their_own_sizes_are_joined_only_by_a_declaration():
    def merge_sweeps(**keys):
        small, large = (
            run_cases([{"network.qpu_count": count}], {"circuit.distance": distances}, **keys)
            for count, distances in ((2, [3, 5]), (6, [7, 9]))
        )
        return [fit["distances"] for fit in small.merge(large).fit()["fits"]]

    assert merge_sweeps() == [[3, 5], [7, 9]]
    assert merge_sweeps(series=["Network.QPU-count"]) == [[3, 5, 7, 9]]
    for value in ("network.qpu_count", ["decoder"], [1]):
        with pytest.raises(InvalidInputError, match=r"series = .*expected .any. or a list of keys"):
            merge_sweeps(series=value)


def test_series_is_stored_with_each_configuration():
    sizes = list_cases("circuit.distance network.data_qubits", (3, 10), (5, 20))
    axes = {"network.qpu_count": ["auto", 6], "network.comm_qubits": [2]}
    series = [result["parameters"]["series"] for result in run_cases(sizes, axes).configurations]
    expected = ["circuit.rounds", "network.data_qubits"]
    assert series == [[*expected, "network.qpu_count"], expected] * 2


def test_pooled_point_stays_in_the_series_of_each_sweep(tmp_path):
    first = run_cases(list_cases("circuit.distance network.qpu_count", (3, 2), (5, 3), (7, 4)))
    second = run_cases(list_cases("circuit.distance", [3], [5], [7]))
    first.merge(second).write_files(tmp_path)
    fits = Results.from_file(tmp_path).fit()["fits"]
    assert [fit["distances"] for fit in fits] == [[3, 5, 7]] * 2


def test_quantities_that_merely_change_together_are_no_curve():
    cases = list_cases("circuit.noise qpu.t1", (0.001, 7), (0.002, 100))
    fits = run_cases(cases, {"circuit.distance": [3, 5]}).fit()["fits"]
    assert [fit["label"] for fit in fits] == ["t1=7 s", "t1=100 s"]


@pytest.mark.parametrize(
    ("distances", "expected"),
    [
        ({"small": 3, "large": 5}, [""]),
        ({"a3": 3, "a5": 5, "b7": 7, "b9": 9}, ["circuit=a*.stim", "circuit=b*.stim"]),
        (
            {f"d{d}_v{version}": d for d, version in itertools.product((3, 5), (3, 5))},
            ["circuit=d*_v3.stim", "circuit=d*_v5.stim"],
        ),
    ],
)
def test_circuit_files_form_families(distances, expected, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index, name in enumerate(distances):
        (tmp_path / f"{name}.stim").write_text(f"M {index}")
    cases = [{"circuit.path": f"{n}.stim", "circuit.distance": d} for n, d in distances.items()]
    assert list_labels(run_cases(cases)) == expected


def test_files_with_their_own_noise_have_a_threshold(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    circuits, outcomes = [], []
    for basis, distance, noise in itertools.product("xz", (3, 5), (0.005, 0.008, 0.02)):
        path = f"{basis}_d{distance}_p{noise}.stim"
        stim.Circuit.generated(
            f"surface_code:rotated_memory_{basis}",
            distance=distance,
            rounds=2,
            after_clifford_depolarization=noise,
        ).to_file(path)
        circuits.append({"path": path, "distance": distance, "included_noise": noise})
        circuits[-1]["basis"] = basis
        outcomes.append((round(500 * (noise / 0.01) ** ((distance + 1) / 2)),))
    sweep = Sweep(network={"qpu_count": 2}, sweep={"circuit": circuits})
    fits = build_results(sweep, outcomes).fit()["fits"]
    assert [fit["label"] for fit in fits] == [f"circuit={b}_d*_p*.stim" for b in ("x", "z", "x+z")]
    assert [fit["threshold"]["value"] for fit in fits] == pytest.approx([0.01] * 3, rel=0.02)

    (unlabelled,) = Sweep(network={"qpu_count": 2}, circuit=path).configurations
    assert unlabelled.circuit.digest == sweep.configurations[-1].circuit.digest
    with pytest.raises(InvalidInputError, match=r"remove circuit\.noise = 0\.1"):
        Sweep(network={"qpu_count": 2}, circuit=circuits[0] | {"noise": 0.1})
    with pytest.raises(InvalidInputError, match="included_noise"):
        Sweep(network={"qpu_count": 2}, circuit=SURFACE_CODE | {"included_noise": 0.1})


@pytest.mark.parametrize(("x_key", "expected"), [("link.fidelity", [7, 9]), ("qpu.t2", [3, 7, 9])])
def test_distance_without_pairs_enters_no_curve_along_a_link_key(x_key, expected):
    axes = {"circuit.distance": [3, 7, 9], x_key: [0.9, 0.95]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": "auto"}, sweep=axes)
    outcomes = [(100, 8 * (c.network.qpu_count > 1)) for c in sweep.configurations]
    document = build_results(sweep, outcomes).fit()
    assert [fit["distances"] for fit in document["fits"]] == [expected]
    reasons = [entry["reason"] for entry in document["left_out"]]
    assert reasons == ["no pairs, so link.fidelity has no effect"] * (3 not in expected)


def test_one_cut_distance_gives_no_link_threshold():
    axes = {"circuit.distance": [3, 7], **FIDELITIES}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": "auto"}, sweep=axes)
    results = build_results(sweep, [(100, 0), (100, 0), (900, 8), (10, 8)])
    with pytest.raises(InvalidInputError, match="no other distance uses pairs"):
        results.fit()
    assert "Threshold" not in str(results)


def test_distance_without_pairs_stays_if_its_noise_follows_the_link_key():
    cases = [{"link.fidelity": 1 - 10 * p, "circuit.noise": p} for p in (0.005, 0.01)]
    axes = {"circuit.distance": [3, 7], "case": cases}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": "auto"}, sweep=axes)
    results = build_results(sweep, [(100, 0), (400, 0), (10, 8), (900, 8)])
    (fit,) = results.fit(x_key="link.fidelity")["fits"]
    assert fit["distances"] == [3, 7]
    assert 0.9 < fit["threshold"]["value"] < 0.95
