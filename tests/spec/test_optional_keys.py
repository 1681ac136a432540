"""Keys that the client resolves or checks across tables."""

import pytest
import stim

from qpunet import Sweep
from qpunet.spec.parameters import get_parameters
from qpunet.spec.submission import Submission
from qpunet.spec.validation import parse_json
from qpunet.support.errors import InvalidInputError

BASE = {"circuit": stim.Circuit("H 0\nCX 0 7\nM 0 7"), "network.qpu_count": 2}


def build_configuration(settings):
    return Sweep(BASE | settings).configurations[0]


def test_automatic_qpu_count_is_the_fewest_that_hold_each_circuit():
    sweep = Sweep(
        circuit={"generator": "surface_code:rotated_memory_x"},
        network={"qpu_count": "Auto", "data_qubits": 49},
        sweep={"circuit.distance": [3, 5, 7, 11]},
    )
    # A rotated code has 2 d^2 - 1 qubits: 17, 49, 97 and 241.
    assert [entry.network.qpu_count for entry in sweep.configurations] == [1, 1, 2, 5]


def test_automatic_qpu_count_ignores_unused_indices():
    settings = {"network.qpu_count": "auto", "network.data_qubits": 1}
    assert build_configuration(settings).network.qpu_count == 2


@pytest.mark.parametrize("partition", [{7: 0, 0: 1}, {"0": 1, "7": 0}])
def test_partition_dictionary_equals_the_list(partition):
    assert build_configuration({"plan.partition": partition}).plan.partition == (1, *[None] * 6, 0)


def test_estimate_is_requested_by_its_table():
    assert build_configuration({}).estimate is None
    assert build_configuration({"estimate": {}}).estimate.precision == 1.3
    assert get_parameters(build_configuration({"estimate.precision": 2}))["estimate.precision"] == 2


def test_uncut_reference_drops_the_overrides_of_qpus():
    sweep = Sweep(BASE | {"qpu.override": [{"QPUs": [1], "T2": "1 ms"}], "uncut_reference": True})
    cut, uncut = parse_json(Submission, sweep.submission.encode_json()).configurations
    assert (cut.qpu.override[0].t2, uncut.qpu.override) == (0.001, ())


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"link.pair_bias": [0, 0, 0]}, "link.pair_bias = .* positive weight"),
        ({"link.pair_bias": [1, -1, 0]}, r"link.pair_bias\[1\] = -1"),
        ({"link.purification_rounds": "best"}, "purification_rounds = 'best'.*auto"),
        ({"qpu.override": [{"qpus": [2], "t2": 1}]}, "QPU 2, but network.qpu_count = 2"),
        ({"qpu.override": [{"qpus": [1], "t1": 1}]}, r"override\[0\].t2 = 10 s exceeds twice"),
        ({"qpu.override": [{"qpus": [1], "t2": 1}] * 2}, "QPU 1's t2 twice"),
        ({"qpu.override": [{"qpus": [1], "t3": 1}]}, "unknown key 'qpu.override.t3'"),
        ({"network.qpu_count": "auto", "network.data_qubits": [1, 1]}, "one positive number"),
        ({"plan.partition": {"a": 0}}, "plan.partition has qubit = 'a'"),
        ({"plan.partition": {0: 0, "0": 1, 7: 1}}, "a qubit twice"),
        ({"plan.partition": {0: 0}}, "no QPU for the circuit's qubit 7"),
        ({"plan.file": "absent.json"}, "absent.json: No such file"),
        ({"estimate.precision": 1}, "estimate.precision = 1"),
    ],
)
def test_error_names_key_and_value(settings, message):
    with pytest.raises(InvalidInputError, match=message):
        build_configuration(settings)
