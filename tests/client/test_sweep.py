import datetime
import doctest
import pickle
from pathlib import Path

import cirq
import numpy as np
import pandas as pd
import pytest
import qiskit
import stim

import qpunet.client.sweep
from qpunet import InvalidInputError, Sweep

NETWORK = {"qpu_count": 2}
BELL = stim.Circuit("H 0\nCX 0 1\nM 0 1")
QASM_2 = """\ufeffOPENQASM 2.0;\r\ninclude "qelib1.inc";\r\nqreg q[2]; creg c[2];
h q[0]; cx q[0], q[1]; measure q -> c;"""
QASM_3 = """OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; bit[2] c;
h q[0]; cx q[0], q[1]; c = measure q;"""


def get_circuits(sweep):
    return [
        stim.Circuit(sweep.submission.get_circuit_text(c).decode()) for c in sweep.configurations
    ]


def test_every_kind_of_input_gives_the_same_circuit(tmp_path):
    (tmp_path / "2.QASM").write_text(QASM_2)
    (tmp_path / "3.qasm").write_text(QASM_3)
    in_qiskit = qiskit.QuantumCircuit(2, 2)
    in_qiskit.h(0)
    in_qiskit.cx(0, 1)
    in_qiskit.measure([0, 1], [0, 1])
    a, b = cirq.LineQubit.range(2)
    in_cirq = cirq.Circuit(cirq.H(a), cirq.CX(a, b), cirq.measure(a, b))
    sources = [BELL, tmp_path / "2.QASM", str(tmp_path / "3.qasm"), in_qiskit, in_cirq]
    circuits = get_circuits(Sweep(network=NETWORK, sweep={"circuit": sources}))
    assert [stim.Circuit(str(c).replace("TICK", "")) for c in circuits] == [BELL] * len(sources)


def test_stim_object_keeps_full_precision():
    circuit = stim.Circuit("REPEAT 2 {\nX_ERROR(0.123456789012) 0\n}")
    assert get_circuits(Sweep(circuit=circuit, network=NETWORK)) == [circuit]


def test_noise_of_a_noiseless_circuit_can_be_swept():
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"circuit.noise": np.array([0.01, 0.02])})
    for circuit, noise in zip(get_circuits(sweep), (0.01, 0.02), strict=True):
        assert f"DEPOLARIZE2({noise}) 0 1" in str(circuit)
    assert [c.circuit.noise for c in sweep.configurations] == [0.01, 0.02]
    assert len({c.circuit.name for c in sweep.configurations}) == 1


def test_non_clifford_gate_is_refused_with_its_file(tmp_path):
    (tmp_path / "t.qasm").write_text(QASM_2.replace("h q[0]", "t q[0]"))
    with pytest.raises(InvalidInputError, match=r"t\.qasm: line 4, .*: t.* not a Clifford"):
        Sweep(circuit=tmp_path / "t.qasm", network=NETWORK)


def test_reference_sweep_has_the_reference_points():
    sweep = Sweep.from_file(Path(__file__).parents[2] / "examples" / "reference_sweep.toml")
    assert len(set(sweep.configurations)) == 300
    values = {(c.circuit.distance, c.round_count, c.shots, c.qpu.t2) for c in sweep.configurations}
    assert values == {(31, 54, 1_000_000, 60)}


def test_docstring_example():
    outcome = doctest.testmod(qpunet.client.sweep)
    assert outcome.failed == 0 < outcome.attempted


@pytest.mark.parametrize("seeds", [range(10**30), np.broadcast_to(0, 10**12)])
def test_huge_range_or_array_is_refused_before_it_is_expanded(seeds):
    with pytest.raises(InvalidInputError, match="exceeds the limit of 8,000,000 entries"):
        Sweep(circuit=stim.Circuit("H 0"), network={"qpu_count": 1}, sweep={"seed": seeds})


def test_a_pandas_series_is_a_list():
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"seed": pd.Series([4, 7])})
    assert [configuration.seed for configuration in sweep.configurations] == [4, 7]


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ("study.toml", "use Sweep.from_file"),
        ({"circuit": "H 0\nM 0"}, "pass Stim text as a stim.Circuit"),
    ],
)
def test_a_likely_mistake_gets_its_remedy(settings, message):
    with pytest.raises(InvalidInputError, match=message):
        Sweep(settings, network=NETWORK)


def test_a_series_by_qubit_or_qpu_is_read_by_its_index():
    def create_series(name, labels, values):
        return pd.Series(values, pd.Index(labels, name=name))

    partition = create_series("qubit", [3, 1, 0], [1, 1, 0])
    network = NETWORK | {"comm_qubits": create_series("qpu", [1, 0], [2, 7])}
    link = {"pair_bias": pd.Series({"Z": 9, "X": 1, "Y": 2})}
    axes = {"plan.partition": [partition], "network.data_qubits": pd.Series([30, 20], [1, 0])}
    first, second = Sweep(circuit=BELL, network=network, link=link, sweep=axes).configurations
    assert first.plan.partition == (0, 1, None, 1)
    assert (first.network.comm_qubits, first.link.pair_bias) == ((7, 2), (1, 2, 9))
    assert (first.network.data_qubits, second.network.data_qubits) == (30, 20)


@pytest.mark.parametrize(
    ("key", "index"),
    [
        ("plan.partition", [1, 0]),
        ("network.data_qubits", [1, 0]),
        ("network.data_qubits", pd.Index([1, 2], name="qpu")),
        ("plan.partition", pd.Index([0, 1, 1], name="qubit")),
        ("link.pair_bias", ["a", "b", "c"]),
    ],
)
def test_a_series_with_an_ambiguous_index_is_refused(key, index):
    with pytest.raises(InvalidInputError, match=f"{key} .*index.*tolist"):
        Sweep({key: pd.Series(1, index)}, circuit=BELL, network=NETWORK)


@pytest.mark.parametrize(
    "times",
    [
        np.array([200_000], "timedelta64[ns]"),
        np.array([np.timedelta64(200_000, "ns")], object),
        [np.timedelta64(200, "us")],
        [datetime.timedelta(microseconds=200)],
        pd.Series(pd.to_timedelta(["200us"])),
    ],
)
def test_a_timedelta_keeps_its_unit(times):
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"qpu.t2": times})
    assert sweep.configurations[0].qpu.t2 == 200e-6
    varied = sweep.vary_key("qpu.t2", [(0, pd.Timedelta(1500, "ns"))])
    assert varied.configurations[0].qpu.t2 == 1.5e-6


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("qpu.t2", np.timedelta64(1, "Y")),
        ("qpu.t2", np.timedelta64("NaT", "ns")),
        ("qpu.t2", np.datetime64(200, "ns")),
        ("shots", np.timedelta64(200, "ns")),
    ],
)
def test_a_numpy_time_is_no_plain_number(key, value):
    with pytest.raises(InvalidInputError, match=key):
        Sweep({key: value}, circuit=BELL, network=NETWORK)


def test_an_iterator_applies_to_every_configuration():
    overrides = ({"qpus": [qpu], "t2": 1} for qpu in range(2))
    sweep = Sweep(
        circuit=BELL, network=NETWORK, qpu={"override": overrides}, sweep={"seed": [0, 1]}
    )
    assert [len(configuration.qpu.override) for configuration in sweep.configurations] == [2, 2]


def test_keywords_replace_only_the_keys_that_they_name():
    settings = {
        "Name": "old",
        "circuit": {"generator": "repetition_code:memory", "distance": 3},
        "network": NETWORK,
        "link": {"fidelity": 0.999, "cutoff": 1},
        "sweep": {"seed": [1, 2]},
    }
    sweep = Sweep(settings, name="new", circuit=BELL, link={"cutoff": 2}, sweep={"shots": [5]})
    values = [(c.link.fidelity, c.link.cutoff, c.seed, c.shots) for c in sweep.configurations]
    assert values == [(0.999, 2, 1, 5), (0.999, 2, 2, 5)]
    assert (sweep.name, get_circuits(sweep)) == ("new", [BELL, BELL])


def test_vary_key_continues_from_an_earlier_call():
    first = Sweep(circuit=BELL, network=NETWORK).vary_key("link.fidelity", [(0, 0.8), (0, 0.9)])
    second = first.vary_key("seed", [(1, 5), (None, 6)])
    values = [(c.link.fidelity, c.seed) for c in second.configurations]
    assert values == [(0.9, 5), (0.8, 6), (0.9, 6)]
    assert second.submission.swept_keys == ("link.fidelity", "seed")


@pytest.mark.parametrize("values", [[], [(1, 5)], [(0.5, 5)]])
def test_vary_key_refuses_a_missing_configuration(values):
    with pytest.raises(InvalidInputError):
        Sweep(circuit=BELL, network=NETWORK).vary_key("seed", values)


def test_vary_key_uses_the_inputs_as_the_sweep_read_them(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    BELL.to_file("bell.stim")
    Path("cut.json").write_text("[0, 1]")
    circuit = BELL.copy()
    axes = {"circuit": ["bell.stim", circuit]}
    sweep = Sweep(network=NETWORK, plan={"partition": "cut.json"}, sweep=axes)
    expected = sweep.vary_key("circuit.noise", [(None, 0.01)]).submission
    circuit.append("M", [0])
    circuit.to_file("bell.stim")
    Path("cut.json").write_text("[1, 0]")
    assert sweep.vary_key("circuit.noise", [(None, 0.01)]).submission == expected
    monkeypatch.chdir(tmp_path.parent)
    restored = pickle.loads(pickle.dumps(sweep))
    assert restored.vary_key("circuit.noise", [(None, 0.01)]).submission == expected


def test_an_index_may_be_a_numpy_integer():
    sweep = Sweep(circuit=BELL, network=NETWORK)
    assert sweep.plan(index=np.int64(0)).configurations[0]["index"] == 0


@pytest.mark.parametrize(
    ("key", "table"), [("sweep", {"seed": [1, 2]}), ("link", {"fidelity": 0.9})]
)
def test_an_empty_keyword_table_clears_the_table(key, table):
    settings = {"circuit": BELL, "network": NETWORK}
    assert Sweep(settings | {key: table}, **{key: {}}).submission == Sweep(settings).submission


@pytest.mark.parametrize("circuit", [BELL * 2, {"path": BELL * 2}])
def test_another_circuit_has_no_option_of_the_former(circuit):
    settings = {"circuit": {"path": BELL, "noise": 0.01, "name": "former"}, "network": NETWORK}
    expected = Sweep(circuit=circuit, network=NETWORK)
    assert Sweep(settings, circuit=circuit).submission == expected.submission
    varied = Sweep(settings, circuit={"noise": 0.02}).configurations[0].circuit
    assert (varied.name, varied.noise) == ("former", 0.02)


def test_vary_key_counts_a_negative_index_from_the_end():
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"seed": [1, 2]})
    assert [c.seed for c in sweep.vary_key("shots", [(-1, 5), (-2, 5)]).configurations] == [2, 1]
    with pytest.raises(InvalidInputError, match="index = -3"):
        sweep.vary_key("shots", [(-3, 5)])


@pytest.mark.parametrize("source_key", ["circuit", "circuit.path"])
def test_a_table_is_replaced_in_either_spelling(source_key):
    first, second = stim.Circuit("CX 0 1\nM 0 1"), stim.Circuit("CZ 0 1\nM 0 1")
    settings = {source_key: first, "circuit.noise": 0.01, "link.fidelity": 0.9}
    settings["network.qpu_count"] = 2

    def get_values(**tables):
        [configuration] = Sweep(settings, **tables).configurations
        return configuration.circuit.noise, configuration.link.fidelity

    assert get_values(link={}) == (0.01, 0.97)
    assert get_values(circuit=second) == (None, 0.9)
    assert get_values(circuit={"name": "other"}, link={"cutoff": 1}) == (0.01, 0.9)


def test_a_path_with_the_copy_method_of_python_3_14_is_a_file_name(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "copy", lambda self, target: target, raising=False)
    (path := tmp_path / "circuit.stim").write_text("M 0")
    sweeps = [
        Sweep(circuit=value, network={"qpu_count": 1}, sweep={"circuit": [value]})
        for value in (path, str(path))
    ]
    assert sweeps[0].configurations == sweeps[1].configurations


@pytest.mark.parametrize(
    "entry",
    [
        "network.switch.analyzer_count = [1, 2]",
        "[sweep.network.switch]\nanalyzer_count = [1, 2]",
        'case = "cases.json"',
        "'CASE'='cases.json'",
    ],
)
def test_last_entry_of_the_file_varies_fastest(tmp_path, entry):
    (tmp_path / "cases.json").write_text('[{"seed": 1}, {"seed": 2}]')
    header = 'circuit = {generator = "repetition_code:memory", distance = 3}\nnetwork.qpu_count = 2'
    (tmp_path / "a.toml").write_text(f"{header}\n[sweep]\nlink.fidelity = [0.9, 0.8]\n{entry}\n")
    configurations = Sweep.from_file(tmp_path / "a.toml").configurations
    assert [c.link.fidelity for c in configurations] == [0.9, 0.9, 0.8, 0.8]


def test_variant_keeps_the_names_of_circuit_objects():
    circuits = [stim.Circuit(f"{gate} 0\nM 0") for gate in "XHS"]
    sweep = Sweep(network={"qpu_count": 1}, sweep={"circuit": circuits})
    variant = sweep.vary_key("seed", [(2, 5), (1, 5)])
    assert [c.circuit.name for c in variant.configurations] == ["circuit-2", "circuit-1"]
    (other,) = variant.vary_key("circuit", [(0, stim.Circuit("M 0"))]).configurations
    assert other.circuit.name == "circuit-3"


def test_qpu_count_follows_a_capacity_that_is_given_as_text():
    sweep = Sweep(circuit=stim.Circuit("M 0 1 2 3 4"), network={"qpu_count": "auto"})
    (configuration,) = sweep.vary_key("network.data_qubits", [(0, "2")]).configurations
    assert configuration.network.qpu_count == 3


@pytest.mark.parametrize("name", ["sx", "p", "u"])
def test_openqasm_2_register_may_have_the_name_of_a_gate_that_only_qiskit_has(tmp_path, name):
    text = (
        f'OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; creg {name}[1]; x q; measure q -> {name};'
    )
    (tmp_path / "a.qasm").write_text(text)
    (text,) = Sweep(
        circuit=tmp_path / "a.qasm", network={"qpu_count": 1}
    ).submission.circuits.values()
    assert list(stim.Circuit(text.decode()).reference_sample()) == [True]


@pytest.mark.parametrize(
    ("case", "message"),
    [('{"seed": 1, "seed": 2}', "seed is set twice"), ('{"shots": "100.000"}', "100.000")],
)
def test_ambiguous_cases_file_is_invalid(tmp_path, case, message):
    (tmp_path / "cases.json").write_text(f"[{case}]")
    header = 'circuit = {generator = "repetition_code:memory", distance = 3}\nnetwork.qpu_count = 2'
    (tmp_path / "a.toml").write_text(f'{header}\nsweep.case = "cases.json"')
    with pytest.raises(InvalidInputError, match=message):
        Sweep.from_file(tmp_path / "a.toml")
