"""X plus Z stands for a cut only if both bases ran the same plan."""

import itertools

import numpy as np
import pytest
import stim

from qpunet import Sweep
from qpunet.circuit.generators import generate_circuit_text
from tests.support.results import BASES, SURFACE_CODE, build_results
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
    assert results.compare()["combined"]["groups"][0]["winner"] == "2+3"
    assert "0+1" not in str(results.compare())
    assert "different plans: #0 and #1." in str(results)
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


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("d5_X d5_Z d7_Z", ["0+1"]),
        ("bias_x_memory_x bias_z_memory_z bias_z_memory_x bias_x_memory_z", ["0+3", "2+1"]),
        ("z/3x3_z x/3x3_x", ["1+0"]),
        ("surgery_x cnot_z xzzx", []),
        ("bias_z/mem_x bias_x/mem_z", []),
        ("bias_x/mem_x bias_z/mem_z", []),
        ("a_z/b_x a_x/b_z", []),
        ("mem_x_bias_x mem_x_bias_z", []),
        ("mem_x_bias_z mem_z_bias_z mem_x_bias_x mem_z_bias_x", ["0+1", "2+3"]),
        ("a_x_b_x a_x_b_z a_z_b_x a_z_b_z", None),
        ("z_memory_x_noise z_memory_z_noise", []),
        ("z_memory_x_noise_0.1 z_memory_z_noise_0.1", []),
        ("x_basis_z_bias z_basis_z_bias", ["0+1"]),
        ("d3_x_bias_z d3_z_bias_z", ["0+1"]),
        ("d3_x_noise_0.003 d3_z_noise_0.003", ["0+1"]),
        ("x/d3_x_noise=1e-3 z/d3_z_noise=1e-3", ["0+1"]),
        ("low_noise_x low_noise_z", None),
        ("x/low_noise_x z/low_noise_z", None),
        ("a_x_b_z a_z_b_z", None),
    ],
)
def test_circuit_files_pair_by_name(names, expected, tmp_path):
    circuits = []
    for index, name in enumerate(names.split()):
        (tmp_path / f"{index}.stim").write_text(f"M {index}")
        circuits.append({"path": tmp_path / f"{index}.stim", "name": name})
    sweep = Sweep(network={"qpu_count": 2}, sweep={"circuit": circuits})
    results = build_results(sweep, [(1,)] * len(sweep))
    assert list_combined(results) == (expected or [])
    assert ("could be the basis" in str(results.compare())) == (expected is None)


def build_planned_results(names, texts, directory):
    """Return results of the named circuits, with what their real plans say about the bases."""
    circuits, outcomes = [], []
    for index, (name, text) in enumerate(zip(names, texts, strict=True)):
        (directory / f"{index}.stim").write_text(text)
        circuits.append({"path": directory / f"{index}.stim", "name": name})
        summary = compile_text(text, {"network": {"qpu_count": 1}}).summary
        keys = summary.keys() & {"noiseless_digest", "logical_operators"}
        outcomes.append({"errors": 1} | {key: summary[key] for key in keys})
    return build_results(Sweep(network={"qpu_count": 2}, sweep={"circuit": circuits}), outcomes)


def build_memory_text(basis, pauli):
    """Return a memory in `basis` whose data qubits have only `pauli` errors."""
    circuit = stim.Circuit.generated(
        f"surface_code:rotated_memory_{basis}",
        distance=3,
        rounds=3,
        before_round_data_depolarization=0.03,
    )
    return str(circuit).replace("DEPOLARIZE1", f"{pauli.upper()}_ERROR")


@pytest.mark.parametrize(
    ("names", "contents", "expected"),
    [
        ("low_noise_x low_noise_z", "xy zy", ["0+1"]),
        ("d3_x_bias_100 d3_z_bias_100", "xy zy", ["0+1"]),
        ("z_biased_x z_biased_z", "xz zz", ["0+1"]),
        ("low_noise_x low_noise_z", "zx zz", []),
        ("d3_x_noise_0.03 d3_z_noise_0.03", "zx zz", []),
        ("z_memory_x_errors z_memory_z_errors", "zx zz", []),
        ("d3_x d3_z", "zx zz", None),
        ("a_x_b_x a_x_b_z a_z_b_x a_z_b_z", "xx xz zx zz", ["0+2", "1+3"]),
        ("a_x_b_x a_x_b_z a_z_b_x a_z_b_z", "xx zx xz zz", ["0+1", "2+3"]),
    ],
)
def test_content_of_the_circuits_decides_what_a_letter_is(names, contents, expected, tmp_path):
    texts = [build_memory_text(*content) for content in contents.split()]
    results = build_planned_results(names.split(), texts, tmp_path)
    assert list_combined(results) == (expected or [])
    assert ("could be the basis" in str(results.compare())) == (expected is None)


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


def add_echo(text):
    return text.replace("Z_ERROR", "X 1\nX 1\nZ_ERROR")


def rotate_data_qubits(text):
    """Return the same experiment with X and Z exchanged on the data qubits during each gate."""
    lines = []
    for instruction in stim.Circuit(text).flattened():
        if instruction.name != "CX":
            lines.append(str(instruction))
            continue
        for control, target in instruction.target_groups():
            a, b = control.value, target.value
            name, data_qubit = ("XCX", a) if a in (1, 3, 5, 8, 10, 12, 15, 17, 19) else ("CZ", b)
            lines.append(f"H {data_qubit}\n{name} {a} {b}\nH {data_qubit}")
    return "\n".join(lines)


@pytest.mark.parametrize("change", [add_echo, rotate_data_qubits])
@pytest.mark.parametrize(
    "template",
    [
        "z_d3_{}_noise",
        "z_d3_{}_noise_0.03",
        "z_d3_bias_{}",
        "d3_{}_noise",
        "z_biased_{}",
        "low_noise_{}",
        "echo_{}",
        "{0}/echo_{0}",
        "memory_{}_noise",
        "z_memory_{}_errors",
    ],
)
def test_circuits_with_other_gates_pair_only_in_different_bases(template, change, tmp_path):
    names = [f"{template.format(letter)}.stim" for letter in "xz"]
    is_noise_letter = template.startswith(("z_d3_", "d3_"))
    for basis, expected in (("z", []), ("x", [] if is_noise_letter else ["0+1"])):
        texts = [build_memory_text(basis, "x"), change(build_memory_text("z", "z"))]
        results = build_planned_results(names, texts, tmp_path)
        assert list_combined(results) == expected
        assert ("could be the basis" in str(results.compare())) == (not expected)


@pytest.mark.parametrize(
    ("experiment", "distance"),
    [
        ("surface_code:rotated_memory", 4),
        ("surface_code:unrotated_memory", 3),
        ("surface_code:transversal_cnot", 3),
        ("surface_code:lattice_surgery", 3),
        ("color_code:memory", 3),
        ("toric_code:memory", 3),
        ("honeycomb_code:memory", 2),
    ],
)
def test_observables_confirm_the_bases_of_each_code(experiment, distance, tmp_path):
    texts = [generate_circuit_text(f"{experiment}_{basis}", distance, 4, 0.001) for basis in "xz"]
    assert list_combined(build_planned_results(["a_x", "a_z"], texts, tmp_path)) == ["0+1"]


@pytest.mark.parametrize(("template", "expected"), [("a_{}", []), ("basis_{}_noise", ["0+1"])])
def test_names_declare_the_bases_that_observables_cannot_show(template, expected, tmp_path):
    texts = [f"{gate} 0 0\nM(0.1) 0\nOBSERVABLE_INCLUDE(0) rec[-1]" for gate in "HI"]
    names = [template.format(basis) for basis in "xz"]
    assert list_combined(build_planned_results(names, texts, tmp_path)) == expected


def build_steane_text(basis, first_pauli, style):
    """Return a Steane code memory in `basis` whose rounds begin with the `first_pauli` checks."""
    checks = ""
    for pauli in "XZ" if first_pauli == "X" else "ZX":
        for ancilla, qubits in enumerate(([0, 2, 4, 6], [1, 2, 5, 6], [3, 4, 5, 6]), 7):
            if style == "mpp_checks":
                checks += f"MPP {'*'.join(f'{pauli}{qubit}' for qubit in qubits)}\n"
            elif style == "cz_gates":
                rotation = f"H {' '.join(map(str, qubits))}\n" if pauli == "X" else ""
                gates = "".join(f"CZ {ancilla} {qubit}\n" for qubit in qubits)
                checks += f"RX {ancilla}\n{rotation}{gates}{rotation}MX {ancilla}\n"
            else:
                gates = "".join(f"C{pauli} {ancilla} {qubit}\n" for qubit in qubits)
                checks += f"RX {ancilla}\n{gates}MX {ancilla}\n"
    body = f"{checks}DEPOLARIZE1(0.01) 0 1 2\n{checks}"
    if style == "mpp_boundaries":
        boundary = f"MPP {basis}0*{basis}1*{basis}2\nOBSERVABLE_INCLUDE(0) rec[-1]\n"
        return boundary + body + boundary
    readout = f"M{basis} 0 1 2\nOBSERVABLE_INCLUDE(0) rec[-1] rec[-2] rec[-3]"
    return f"R{basis} 0 1 2 3 4 5 6\n{body}{readout}"


@pytest.mark.parametrize("style", ["reused_ancillas", "mpp_checks", "mpp_boundaries"])
@pytest.mark.parametrize(
    ("template", "contents", "expected"),
    [
        ("basis_z_{}_checks_first", "ZX ZZ", []),
        ("{}_checks_first", "ZX ZZ", []),
        ("d3_noise_{}", "XX ZZ", []),
        ("d3_{}", "XX ZZ", ["0+1"]),
        ("d3_{}", "XX ZX", ["0+1"]),
    ],
)
def test_the_order_of_the_checks_is_no_basis(template, contents, expected, style, tmp_path):
    texts = [build_steane_text(*content, style) for content in contents.split()]
    names = [template.format(letter) for letter in "xz"]
    assert list_combined(build_planned_results(names, texts, tmp_path)) == expected


@pytest.mark.parametrize("word", ["basis", "memory"])
def test_both_names_must_declare_their_basis(word, tmp_path):
    texts = [build_memory_text("x", "x"), add_echo(build_memory_text("x", "z"))]
    names = [f"x_{word}_{letter}_echo" for letter in "xz"]
    assert list_combined(build_planned_results(names, texts, tmp_path)) == []


@pytest.mark.parametrize("template", ["steane_{}_checks_first.stim", "d3_Z_{}_checks_first.stim"])
def test_uncertain_operators_do_not_confirm_a_letter_before_a_word(template, tmp_path):
    texts = [build_steane_text("Z", first_pauli, "cz_gates") for first_pauli in "XZ"]
    names = [template.format(letter) for letter in "xz"]
    assert list_combined(build_planned_results(names, texts, tmp_path)) == []


def test_bases_pair_if_a_checks_ancilla_measures_the_logical_operator(tmp_path):
    checks = ""
    for pauli, first_ancilla in (("X", 7), ("Z", 10)):
        for ancilla, qubits in enumerate(("0246", "1256", "3456"), first_ancilla):
            gates = "".join(f"C{pauli} {ancilla} {qubit}\n" for qubit in qubits)
            checks += f"RX {ancilla}\n{gates}MX {ancilla}\n"
    texts = [
        f"R{basis} 0 1 2 3 4 5 6\n{checks}DEPOLARIZE1(0.01) 0 1 2\n{checks}"
        f"RX 7\nC{basis} 7 0 7 1 7 2\nMX 7\nOBSERVABLE_INCLUDE(0) rec[-1]"
        for basis in "XZ"
    ]
    assert list_combined(build_planned_results(["d3_X", "d3_Z"], texts, tmp_path)) == ["0+1"]


def test_uncertain_operators_do_not_confirm_a_last_letter(tmp_path):
    texts = [build_steane_text("Z", first_pauli, "cz_gates") for first_pauli in "XZ"]
    assert list_combined(build_planned_results(["first_x", "first_z"], texts, tmp_path)) == []


STEANE_CHECKS = dict.fromkeys("XZ", ("0246", "1256", "3456"))
CODES = {
    "steane": (STEANE_CHECKS, {"X": "012", "Z": "012"}),
    "surface": (
        {"X": ("0134", "4578", "12", "67"), "Z": ("1245", "3467", "03", "58")},
        {"X": "036", "Z": "012"},
    ),
}


def build_cz_memory(code, basis, order, ancilla_count, preparation, readout):
    """Return a memory whose checks share ancillas, with H on the data around each X check."""
    checks, operators = CODES[code]

    def build_check(pauli, qubits, ancilla):
        rotation = f"H {' '.join(qubits)}\n" * (pauli == "X")
        gates = "".join(f"CZ {ancilla} {qubit}\n" for qubit in qubits)
        return f"RX {ancilla}\n{rotation}{gates}{rotation}MX {ancilla}\n"

    gates = "".join(
        build_check(pauli, qubits, 9 + index % ancilla_count)
        for pauli in order
        for index, qubits in enumerate(checks[pauli])
    )
    data, support = "0 1 2 3 4 5 6 7 8", " ".join(operators[basis])
    rotation = f"H {data}\n" * (basis == "X")
    start = f"R{basis} {data}\n" if preparation == "reset" else rotation
    end = {
        "measurement": f"M{basis} {support}\nOBSERVABLE_INCLUDE(0) rec[-2] rec[-3]\n",
        "rotation": f"{rotation}M {support}\nOBSERVABLE_INCLUDE(0) rec[-2] rec[-3]\n",
        "product": f"MPP {'*'.join(basis + qubit for qubit in operators[basis])}\n",
        "ancilla": build_check(basis, operators[basis], 9),
    }[readout]
    text = f"{start}{gates}DEPOLARIZE1(0.01) {data}\n{gates}{end}OBSERVABLE_INCLUDE(0) rec[-1]"
    assert stim.Circuit(text).detector_error_model().num_observables == 1
    return text


@pytest.mark.parametrize("readout", ["measurement", "rotation", "product", "ancilla"])
@pytest.mark.parametrize("preparation", ["reset", "rotation"])
@pytest.mark.parametrize("ancilla_count", [1, 4])
@pytest.mark.parametrize("code", CODES)
def test_reused_ancillas_pair_exactly_the_different_bases(
    code, ancilla_count, preparation, readout, tmp_path
):
    texts = {
        (basis, order): build_cz_memory(code, basis, order, ancilla_count, preparation, readout)
        for basis, order in itertools.product("XZ", ("XZ", "ZX"))
    }
    for first, second in itertools.combinations(texts, 2):
        results = build_planned_results(["a_x", "a_z"], [texts[first], texts[second]], tmp_path)
        assert list_combined(results) == ["0+1"] * (first[0] != second[0]), (first, second)
