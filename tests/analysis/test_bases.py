"""X plus Z stands for a cut only if both bases ran the same plan."""

import numpy as np
import pytest
import stim

from qpunet import InvalidInputError, Sweep
from qpunet.simulation.circuit.generators import generate_circuit_text
from tests.support.results import BASES, SURFACE_CODE, build_results, convert_to_format_1
from tests.support.simulation import compile_text


def build_sweep(axes):
    return Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)


def list_combined(results):
    return [row["index"] for row in results.compare()["combined"]["configurations"]]


@pytest.mark.parametrize("change", [{"routing_digest": "0b"}, {"partition": [1, None, 0]}])
def test_bases_with_different_plans_are_not_combined_anywhere(change):
    axes = {"plan.objective": ["measured", "accuracy", "ebits"], "circuit.generator": BASES}
    results = build_results(build_sweep(axes), [(n,) for n in (10, 10, 100, 100, 500, 500)])
    assert results.compare()["combined"]["groups"][0]["winner"] == "0+1"

    results.configurations[1]["plan"].update(change)
    (group,) = results.compare()["combined"]["groups"]
    assert (group["ranking"], group["winner"]) == (["2+3", "4+5"], None)
    assert "0+1" not in str(results.compare())
    assert "No X plus Z for #0, #1: the bases have different plans." in str(results)
    frame = results.to_dataframe()
    assert frame.index[frame["is_combined"]].tolist() == ["2+3", "4+5"]
    row = frame.loc["2+3"]
    assert row["rate"] == row["logical_error_rate"] == pytest.approx(1 - 0.99**2)
    assert (row["circuit"], row["plan.objective"]) == (BASES[0] + "+z", "accuracy")


def test_bases_pair_whatever_their_seeds_and_labels_but_not_across_engines():
    cases = [{"circuit.generator": BASES[i % 2], "seed": i, "label": str(i)} for i in range(3)]
    sweep = build_sweep({"case": cases})
    (row,) = build_results(sweep, [(100,), (0,), (300,)]).compare()["combined"]["configurations"]
    assert row["points"]["rate"].value == 0.02
    assert list_combined(build_results(sweep, [(1,), {"engine_version": 1}, (1,)])) == []


def build_file_results(names, directory, bases=None, plans=None):
    """Return results of one distinct circuit for each of `names`."""
    circuits = []
    for index, name in enumerate(names.split()):
        (directory / f"{index}.stim").write_text(f"M {index}")
        circuits.append({"path": directory / f"{index}.stim", "name": name})
        circuits[-1] |= {"basis": bases[index]} if bases else {}
    sweep = Sweep(network={"qpu_count": 2}, sweep={"circuit": circuits})
    return build_results(sweep, [{"errors": 1} | plan for plan in plans or [{}] * len(sweep)])


@pytest.mark.parametrize(
    ("names", "expected", "expected_in_format_1"),
    [
        ("memory_x memory_z", ["0+1"], ["0+1"]),
        ("d5_Basis-Z.stim d5_Basis-X.stim", ["1+0"], ["1+0"]),
        ("x_memory z_memory", ["0+1"], ["0+1"]),
        ("x/mem_x z/mem_z", ["0+1"], ["0+1"]),
        ("x/mem_x x/mem_z", ["0+1"], ["0+1"]),
        ("bias_x_memory_x bias_z_memory_z bias_z_memory_x bias_x_memory_z", *[["0+3", "2+1"]] * 2),
        ("mem_x_bias_z mem_z_bias_z mem_x_bias_x mem_z_bias_x", *[["0+1", "2+3"]] * 2),
        ("d5_X d5_Z d7_Z", None, ["0+1"]),
        ("z/3x3_z x/3x3_x", None, ["1+0"]),
        ("d3_x_noise_0.003 d3_z_noise_0.003", None, ["0+1"]),
        ("x/d3_x_noise=1e-3 z/d3_z_noise=1e-3", None, ["0+1"]),
        ("d3_x_bias_z d3_z_bias_z", None, ["0+1"]),
        ("x_basis_z_bias z_basis_z_bias", ["0+1"], ["0+1"]),
        ("z_memory_x_noise z_memory_z_noise", [], []),
        ("z_memory_x_noise_0.1 z_memory_z_noise_0.1", None, None),
        ("x_memory_x_echo x_memory_z_echo", None, None),
        ("basis_z_x_checks_first basis_z_z_checks_first", [], []),
        ("surgery_x cnot_z xzzx", [], []),
        ("bias_z/mem_x bias_x/mem_z", [], []),
        ("bias_x/mem_x bias_z/mem_z", [], []),
        ("mem_x_bias_x mem_x_bias_z", [], []),
        ("a_z/b_x a_x/b_z", None, None),
        ("low_noise_x low_noise_z", None, None),
        ("a_x_b_z a_z_b_z", None, None),
    ],
)
def test_only_a_declaring_name_sets_the_basis(names, expected, expected_in_format_1, tmp_path):
    """None stands for no pair, and a note that names the key."""
    new = build_file_results(names, tmp_path)
    for results, pairs in ((new, expected), (convert_to_format_1(new), expected_in_format_1)):
        assert list_combined(results) == (pairs or [])
        assert ("set circuit.basis" in str(results)) == (pairs is None)


@pytest.mark.parametrize(
    ("names", "bases", "expected"),
    [
        ("plus zero", "xz", {"0+1": "plus+zero"}),
        ("code code", "Zx", {"1+0": "code x+z"}),
        ("a a b b", "xzxz", {"0+1": "a x+z", "2+3": "b x+z"}),
        ("d5_X d5_Z d7_Z", "xzz", {"0+1": "d5_x+z"}),
        ("low_noise_x low_noise_z", "xz", {"0+1": "low_noise_x+z"}),
        ("a_x_b_z a_z_b_z", "xz", {"0+1": "a_x+z_b_z"}),
        ("a_x b_z", "xz", {}),
        ("memory_x memory_z", "zz", {}),
    ],
)
def test_declared_bases_pair_under_any_name(names, bases, expected, tmp_path):
    results = build_file_results(names, tmp_path, bases)
    frame = results.to_dataframe()
    assert frame["circuit"][frame["is_combined"]].to_dict() == expected
    assert results.to_html() and "No X plus Z" not in str(results)


def test_several_circuits_of_one_basis_get_a_note_that_names_the_key(tmp_path):
    results = build_file_results("plus zero other", tmp_path, "xzz")
    assert list_combined(results) == []
    expected = "#0, #1, #2: a basis has several circuits; give each pair its own circuit.name"
    assert expected in str(results)


@pytest.mark.parametrize(("basis", "expected"), [("x", ["0+1"]), ("z", [])])
def test_circuits_that_differ_only_in_their_noise_are_no_pair(basis, expected, tmp_path):
    plans = []
    for letter, pauli in ((basis, "X"), ("z", "Z")):
        circuit = stim.Circuit.generated(
            f"surface_code:rotated_memory_{letter}",
            distance=3,
            rounds=3,
            before_round_data_depolarization=0.03,
        )
        text = str(circuit).replace("DEPOLARIZE1", f"{pauli}_ERROR")
        summary = compile_text(text, {"network": {"qpu_count": 1}}).summary
        plans.append({"noiseless_digest": summary["noiseless_digest"]})
    results = build_file_results("memory_x memory_z", tmp_path, plans=plans)
    assert list_combined(results) == expected
    assert ("differ only in their noise" in str(results)) == (not expected)


@pytest.mark.parametrize(
    ("template", "operators", "expected"),
    [
        ("d3_{}", ("X1 X3 X5", "Z1 Z8 Z15"), ["0+1"]),
        ("d3_{}", ("Z1 Z8 Z15", "Z1 Z8 Z15"), []),
        ("basis_{}", ("Z1", "Z1"), ["0+1"]),
        ("{}_checks_first", ("X0:? X1:? X2:?", "Z0:? Z1:? Z2:?"), []),
    ],
)
def test_operators_of_release_0_4_confirm_a_lone_letter(template, operators, expected, tmp_path):
    plans = [{"logical_operators": [text]} for text in operators]
    results = build_file_results(" ".join(map(template.format, "xz")), tmp_path, plans=plans)
    assert list_combined(convert_to_format_1(results)) == expected


@pytest.mark.parametrize("suffix", ["", "_x", "_Z"])
def test_swept_basis_selects_the_generator(suffix):
    circuit = SURFACE_CODE | {"generator": f"surface_code:rotated_memory{suffix}"}
    sweep = Sweep(circuit=circuit, network={"qpu_count": 2}, sweep={"circuit.basis": ["X", "z"]})
    assert [configuration.circuit.generator for configuration in sweep.configurations] == BASES
    results = build_results(sweep, [(1,), (1,)])
    assert [result["parameters"]["circuit.basis"] for result in results.configurations] == [*"xz"]
    assert list_combined(results) == ["0+1"]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"basis": "z"}, "basis = 'z' is not that of generator = 'surface_code:rotated_memory_x'"),
        ({"basis": "y"}, "basis = 'y': expected x or z"),
        ({"basis": "x", "generator": "repetition_code:memory"}, "basis = 'x' is not that of"),
    ],
)
def test_basis_that_contradicts_the_generator_is_refused(changes, expected):
    with pytest.raises(InvalidInputError, match=expected):
        Sweep(circuit=SURFACE_CODE | changes, network={"qpu_count": 2})


@pytest.mark.parametrize(
    ("rates", "long_wait_probability"),
    [((0.2, 0.1), 1), ((3e-4, 1e-5), 1), ((1e-3, 1e-3), 1), ((0.5, 0.5), 0.05)],
)
def test_interval_covers_the_probability_of_either_error(rates, long_wait_probability):
    """Only shots with a long wait fail, and both bases have the same waits."""
    sweep = build_sweep({"qpu.t2": range(1, 501), "circuit.generator": BASES})
    generator = np.random.default_rng(0)
    errors = generator.binomial(generator.binomial(10_000, long_wait_probability, (500, 1)), rates)
    results = build_results(sweep, [(count,) for count in errors.ravel().tolist()])
    for result in results.configurations:
        result["timeline_digest"] = "0a" if long_wait_probability < 1 else None
    rows = results.compare()["combined"]["configurations"]
    values, lows, highs, _ = np.transpose([row["points"]["rate"] for row in rows])
    expected = 1 - np.prod(1 - np.array(rates) * long_wait_probability)
    assert np.mean((lows <= expected) & (expected <= highs)) > 0.93
    assert np.mean(highs - lows) < 6 * values.std()


def test_bases_with_different_plans_have_no_combined_fit():
    axes = {"circuit.distance": [3, 5], "circuit.generator": BASES}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    results = build_results(sweep, [(500,), (500,), (100,), (100,)])
    assert len(results.fit()["fits"]) == 3
    results.configurations[3]["plan"]["routing_digest"] = "other"
    assert len(results.fit()["fits"]) == 2
    assert "different plans" in results.fit()["left_out"][0]["reason"]


def test_routing_digest_depends_on_the_protocols_and_not_on_the_basis():
    def compute_digest(generator, remote_gate):
        plan = {"partition": "contiguous", "remote_gate": remote_gate}
        text = generate_circuit_text(generator, 3, 3, 0.001)
        compiled = compile_text(text, {"network": {"qpu_count": 2}, "plan": plan})
        return compiled.summary["routing_digest"]

    x, z = ([compute_digest(basis, style) for style in ("gate", "state")] for basis in BASES)
    assert x == z
    assert x[0] != x[1]


def test_shared_waits_of_any_pooled_seed_widen_the_interval():
    def measure_width(timeline_digests):
        for result, digest in zip(results.configurations, timeline_digests, strict=True):
            result["timeline_digest"] = digest
        (row,) = results.compare()["combined"]["configurations"]
        return row["points"]["rate"].high - row["points"]["rate"].low

    cases = [{"circuit.generator": BASES[seed // 2], "seed": seed} for seed in range(3)]
    results = build_results(build_sweep({"case": cases}), [(100,)] * 3)
    assert measure_width("abb") == measure_width("aba") > 1.1 * measure_width("abc")


def test_a_sum_with_one_estimate_is_marked_as_estimated():
    results = build_results(build_sweep({"circuit.generator": BASES}), [(9,), {"estimated": 1e-5}])
    (row,) = results.compare()["combined"]["configurations"]
    assert row["points"]["rate"].is_estimated
