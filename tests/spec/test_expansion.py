import itertools
import math
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qpunet import InvalidInputError, Sweep
from qpunet.spec.configuration import Configuration
from qpunet.spec.parameters import get_parameters
from qpunet.spec.submission import Submission
from qpunet.spec.sweep_keys import CONFIGURATION_KEYS

GENERATOR = 'circuit = { generator = "surface_code:rotated_memory_x", distance = 3 }\n'
MINIMAL = GENERATOR + "network.qpu_count = 2\n"


@pytest.fixture
def read_sweep(tmp_path):
    (tmp_path / "a.stim").write_text("H 0\nCX 0 1\nM 0 1\n")
    (tmp_path / "b.stim").write_text("M 0\n")
    (tmp_path / "cut.json").write_text("[0, 1]")

    def read(text):
        (tmp_path / "study.toml").write_bytes(text.encode())
        return Sweep.from_file(tmp_path / "study.toml")

    return read


def list_values(sweep, *keys):
    return [tuple(get_parameters(c).get(key) for key in keys) for c in sweep.configurations]


def test_defaults(read_sweep):
    sweep = read_sweep(MINIMAL)
    expected = {
        "shots": 1_000_000,
        "seed": 0,
        "decoder": "auto",
        "network.data_qubits": 50,
        "network.comm_qubits": 4,
        "network.topology": "all_to_all",
        "link.success_probability": 0.05,
        "link.attempt_time": 0.001,
        "link.fidelity": 0.97,
        "link.memory_t1": "inf",
        "link.memory_t2": 2,
        "link.cutoff": 0.1,
        "link.purification_rounds": 0,
        "qpu.t1": "inf",
        "qpu.t2": 10,
        "qpu.one_qubit_gate_time": 0.00001,
        "qpu.two_qubit_gate_time": 0.0002,
        "qpu.measurement_time": 0.0005,
        "qpu.reset_time": 0.00005,
        "qpu.protocol_error": 0.001,
        "plan.partition": "auto",
        "plan.remote_gate": "auto",
        "plan.packing": "auto",
        "plan.objective": "accuracy",
        "plan.max_imbalance": 0.1,
        "plan.prefetch_depth": "auto",
        "budget.max_ebits": None,
    }
    assert sweep.name == "study"
    assert list_values(sweep, *expected) == [tuple(expected.values())]


def test_last_key_varies_fastest_and_cases_vary_together(read_sweep):
    sweep = read_sweep("""
        [sweep]
        case = [{ circuit = "a.stim", "network.qpu_count" = 2 },
                { circuit = "b.stim", network = { qpu_count = 3 } }]
        link.fidelity = [0.95, 0.99]
    """)
    assert sweep.submission.swept_keys == ("circuit", "network.qpu_count", "link.fidelity")
    assert list_values(sweep, *sweep.submission.swept_keys) == [
        ("a.stim", 2, 0.95),
        ("a.stim", 2, 0.99),
        ("b.stim", 3, 0.95),
        ("b.stim", 3, 0.99),
    ]
    assert sweep.submission.get_circuit_text(sweep.configurations[2]) == b"M 0\n"


def test_swept_file_does_not_inherit_the_generator_noise(read_sweep):
    text = MINIMAL.replace("3 }", "3, noise = 0.01 }")
    sweep = read_sweep(text + '[sweep]\ncircuit = ["a.stim", { distance = 5 }]')
    assert list_values(sweep, "circuit.noise", "circuit.rounds") == [(None, None), (0.01, 5)]


def test_partition_file_is_read_relative_to_the_sweep_file(read_sweep):
    sweep = read_sweep('circuit = "a.stim"\nnetwork.qpu_count = 2\nplan.partition = "cut.json"')
    assert sweep.configurations[0].plan.partition == (0, 1)
    assert list_values(sweep, "plan.partition") == [("cut.json",)]


def test_uncut_reference_is_added_once_per_circuit_and_qpu_table(read_sweep):
    axes = '[sweep]\n"qpu.t2" = [1, 2]\n"link.fidelity" = [0.9, 1]'
    sweep = read_sweep(MINIMAL + "uncut_reference = true\n" + axes)
    assert list_values(sweep, "network.qpu_count", "qpu.t2")[3:] == [(2, 2), (1, 1), (1, 2)]


def test_spelling_does_not_change_the_submission(read_sweep):
    clean = read_sweep(MINIMAL + 'shots = 1000\nqpu.t2 = 0.5\nnetwork.topology = "all_to_all"')
    typed = "\ufeff" + MINIMAL + 'Shots = 1e3\nnetwork.topology = "All-To-All"\n[QPU]\nT2 = "500ms"'
    assert read_sweep(typed.replace("\n", "\r\n")).submission == clean.submission


def test_submission_survives_json(read_sweep):
    text = 'circuit = "a.stim"\nnetwork.qpu_count = 2\nplan.partition = "cut.json"\nqpu.t2 = inf'
    submission = read_sweep(text).submission
    restored = Submission.model_validate_json(submission.model_dump_json())
    assert restored == submission
    assert restored.configurations[0].qpu.t2 == math.inf


def test_submission_rejects_a_circuit_that_differs_from_its_digest(read_sweep):
    values = read_sweep('circuit = "a.stim"\nnetwork.qpu_count = 2').submission.model_dump()
    with pytest.raises(ValueError, match="does not have that SHA-256 digest"):
        Submission(**values | {"circuits": dict.fromkeys(values["circuits"], "M 1")})
    with pytest.raises(ValueError, match="must be in both"):
        Submission(**values | {"circuits": {}})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (GENERATOR, "network.qpu_count is required"),
        ("network.qpu_count = 2", "circuit is required"),
        (
            MINIMAL + "link.fidelty = 0.9",
            "unknown key 'link.fidelty'; did you mean 'link.fidelity'",
        ),
        (MINIMAL + "[link]\nshots = 5", "unknown key 'link.shots'; did you mean 'shots'"),
        (MINIMAL + "[lnk]\nfidelity = 1", "unknown key 'lnk'; did you mean 'link'"),
        (MINIMAL + "[sweep]\nfidelity = [1]", "did you mean 'link.fidelity'"),
        (MINIMAL + "[[link.override]]\nqpu = [0, 1]", "did you mean 'link.override.qpus'"),
        (MINIMAL + "link.fidelity = 97", "link.fidelity = 97: expected less than or equal to 1"),
        (MINIMAL + "link.fidelity = nan", "link.fidelity = nan"),
        (MINIMAL + "shots = true", "shots = True: expected a number"),
        (MINIMAL + "shots = 0.5", "shots = 0.5"),
        (MINIMAL + 'link.cutoff = "3 fortnights"', "link.cutoff = '3 fortnights'"),
        (MINIMAL + "link.attempt_time = 1e30", "link.attempt_time = 1e+30"),
        (MINIMAL + "link.attempt_time = nan", "link.attempt_time = nan"),
        (MINIMAL + "link.success_probability = 1e-320", "link.success_probability = 1e-320"),
        (MINIMAL + "qpu.t2 = 1e-320", "qpu.t2 = 1e-320: a positive time must be at least"),
        (MINIMAL + "link.attempt_time = inf", "link.attempt_time = inf"),
        (MINIMAL + 'qpu.t1 = "1 s"', "qpu: t2 = 10 s exceeds twice t1 = 1 s"),
        (MINIMAL + "link.memory_t1 = 0.9", "memory_t2 = 2 s exceeds twice memory_t1 = 900 ms"),
        (MINIMAL + 'plan.partition = "grpah"', "plan.partition = 'grpah'"),
        (MINIMAL + 'decoder = "pymaching"', "did you mean 'pymatching'"),
        (MINIMAL + "network.data_qubits = [9]", "data_qubits has 1 entries, but qpu_count = 2"),
        (MINIMAL + "network.data_qubits = [9, -1]", "network.data_qubits[1] = -1"),
        (MINIMAL + "network.topology = [[0, 2]]", "topology has [0, 2]"),
        (MINIMAL + "link.override = [{qpus = [0, 1]}, {qpus = [1, 0]}]", "link [1, 0] twice"),
        (MINIMAL + "plan.partition = [0, 2]", "assigns qubit 1 to QPU 2"),
        (MINIMAL + 'plan.partition = "missing.csv"', "missing.csv: No such file"),
        (
            MINIMAL + 'plan.partition = "cut.json"',
            "'cut.json' has no QPU for the circuit's qubit 2",
        ),
        (MINIMAL + "rounds = 4", "rounds = 4, but circuit.rounds = 3"),
        (MINIMAL + "shots = 2e6\nbatch_size = 1", "limit of 1,000,000 batches"),
        (MINIMAL + "link = 3", "link = 3: expected a table"),
        (MINIMAL + "seed = 1\nSeed = 2", "seed is set twice"),
        (MINIMAL + "[sweep]\nseed = 1", "sweep.seed = 1: expected a list"),
        (MINIMAL + "[sweep]\nseed = []", "sweep.seed = []: expected a list"),
        (MINIMAL + "[sweep]\nseed = [1]\ncase = [{seed = 2}]", "seed is set twice"),
        (MINIMAL + "[sweep]\ncase = [{name = 'a'}]", "name applies to the whole sweep"),
        (MINIMAL + "link.cutoff = 100 ms", "'link.cutoff = 100 ms'"),
        (MINIMAL.replace("= 3", "= 5000"), "distance = 5000"),
        ('circuit = { path = "a.stim", rounds = 3 }', "circuit.rounds needs circuit.generator"),
        ("circuit = 7\nnetwork.qpu_count = 2", "circuit: found 7"),
    ],
)
def test_error_names_file_key_and_value(read_sweep, text, message):
    with pytest.raises(InvalidInputError, match=f"study.toml.*{re.escape(message)}"):
        read_sweep(text)


LONG_LIST = str(list(range(1000)))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        pytest.param(
            f"[sweep]\nseed = {LONG_LIST}\nshots = {LONG_LIST}\nmax_errors = {LONG_LIST}",
            "1,000,000,000 configurations; the limit is 10,000",
            id="product",
        ),
        pytest.param(
            f"plan.partition = {[0] * 20_000}\n[sweep]\nseed = {LONG_LIST}",
            "limit of 8,000,000 entries",
            id="lists",
        ),
        pytest.param("seed = " + "[" * 50_000, "nested too deeply", id="nesting"),
        pytest.param("a" + ".a" * 200_000 + " = 1", "limit of 16 parts", id="key"),
        pytest.param("#" * (1 << 20), "limit of 1,048,576 bytes", id="file"),
    ],
)
def test_oversized_sweep_is_refused(read_sweep, text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_sweep(MINIMAL + text)


SCALARS = st.booleans() | st.integers(-2, 9) | st.floats() | st.text("1 ms\0.jsonauto", max_size=6)
KEYS = st.sampled_from([*CONFIGURATION_KEYS, "sweep", "case", "name", "qpus", "path", "noise"])
VALUES = st.recursive(
    SCALARS, lambda inner: st.lists(inner, max_size=3) | st.dictionaries(KEYS, inner, max_size=2)
)


@settings(derandomize=True, deadline=None, max_examples=500)
@given(values=st.dictionaries(KEYS, VALUES, max_size=2))
def test_any_tables_give_a_sweep_or_an_input_error(values):
    circuit = {"generator": "repetition_code:memory", "distance": 3}
    try:
        sweep = Sweep({"circuit": circuit, "network.qpu_count": 2} | values)
    except InvalidInputError as error:
        assert str(error).isprintable()
    else:
        for configuration in sweep.configurations:
            assert (
                Configuration.model_validate_json(configuration.model_dump_json()) == configuration
            )


@pytest.mark.parametrize(
    "axes",
    [
        "[sweep]\nlink.fidelity = [0.9, 1]\nqpu.t2 = [ # = [\n1, 2]\nlink.cutoff=[3, 4]",
        "Sweep = { link.fidelity = [0.9, 1], 'qpu.t2' = [1, 2], link.cutoff = [3, 4] }",
        "sweep.link.fidelity = [0.9, 1]\nsweep.case = [{ qpu.t2 = 1 }, { qpu.t2 = 2 }]\n"
        "sweep.link.cutoff = [3, 4]",
        "[sweep.link]\nfidelity = [0.9, 1]\n[[sweep.case]]\nqpu.t2 = 1\n"
        "[[sweep.case]]\nqpu.t2 = 2\n[sweep]\n'link.cutoff' = [3, 4]",
        "[sweep]\n'link.fidelity' = [0.9, 1]\n[[sweep.qpu]] # first\nt2 = 1\n[[sweep.qpu]]\n"
        "t2 = 2\n[[ 'sweep' . link ]]\r\ncutoff = 3\n[[sweep.link]]\ncutoff = 4",
    ],
)
def test_entries_vary_in_the_order_of_the_text(read_sweep, axes):
    values = list_values(read_sweep(MINIMAL + axes), "link.fidelity", "qpu.t2", "link.cutoff")
    assert values == list(itertools.product([0.9, 1], [1, 2], [3, 4]))


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("link.timeout", "after link.deadline"),
        ("link.classical_latency", "Classical messages take no time in the model"),
        ("network.Latency", "Classical messages take no time in the model"),
        ("link.length_km", "photon loss are not modelled"),
        ("qpu.leakage", "are not modelled"),
        ("link.fidelty", "did you mean 'link.fidelity'"),
        ("distance", "did you mean 'circuit.distance'"),
        ("qpu.coherence_time", "did you mean"),
    ],
)
def test_key_of_an_effect_outside_the_model_says_so(key, expected):
    with pytest.raises(InvalidInputError, match=f"unknown key '{key.lower()}'.*{expected}"):
        Sweep({key: 1})


def test_cases_file_under_a_dotted_key_keeps_its_position(tmp_path):
    (tmp_path / "cases.json").write_text('[{"shots": 10}, {"shots": 20}]')
    (tmp_path / "sweep.toml").write_text(
        'circuit = {generator = "repetition_code:memory", distance = 3}\nnetwork.qpu_count = 2\n'
        'name = "worst case = "\nsweep."link.fidelity" = [0.9, 0.99]\nsweep.case = "cases.json"\n'
    )
    configurations = Sweep.from_file(tmp_path / "sweep.toml").configurations
    assert [configuration.shots for configuration in configurations] == [10, 20, 10, 20]
