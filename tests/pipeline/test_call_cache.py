"""Schedules and program templates that the configurations on one machine share."""

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler import cache
from qpunet.simulation.pipeline.compilation import compile_configuration
from tests.support.simulation import build_configuration

BASELINE = {
    "network": {"qpu_count": 4},
    "qpu": {"t2": "60 s"},
    "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
}


@pytest.fixture(autouse=True)
def cache_small_calls(monkeypatch):
    monkeypatch.setattr(cache, "_MIN_ARGUMENT_BYTES", 0)


def compile_memory(layer, basis="z", noise=0.001, **arguments):
    text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", 5, 4, noise)
    return compile_configuration(build_configuration(text, BASELINE, layer), text, **arguments)


def assert_equal_digests(directory, layer, **arguments):
    expected = compile_memory(layer, **arguments)
    cached = compile_memory(layer, call_cache_directory=directory, **arguments)
    assert cached.program_digest == expected.program_digest, layer
    assert cached.build_decoder_model() == expected.build_decoder_model(), layer
    assert cached.summary == expected.summary, layer


def test_fidelities_share_templates_and_bases_share_a_schedule(tmp_path):
    plan = compile_memory({"plan": {"prefetch_depth": 0}}).serialized_plan
    for basis in "xz":
        for fidelity, noise in ((0.8, 0.001), (0.85, 0.001), (0.9, 0.002)):
            layer = {"link": {"fidelity": fidelity}}
            assert_equal_digests(tmp_path, layer, basis=basis, noise=noise, serialized_plan=plan)
    # All share a schedule and a pilot, and each basis has its templates. Each of the 4 input
    # circuits has its distances, its matchability and its error model without the pairs.
    assert len(list(tmp_path.iterdir())) == 2 + 2 + 4 * 3


@pytest.mark.parametrize(
    "layer",
    [
        {"plan": {"prefetch_depth": 2}},
        {"network": {"topology": "line"}},
        {"link": {"erasure_probability": 0.01}},
        {"qpu": {"attempt_dephasing": 1e-5}, "plan": {"prefetch_depth": 0}},
    ],
)
def test_plan_whose_pilot_reads_pair_errors_keeps_its_digests_at_each_fidelity(tmp_path, layer):
    plan = compile_memory(layer).serialized_plan
    for fidelity in (0.9, 0.95):
        link = layer.get("link", {}) | {"fidelity": fidelity}
        assert_equal_digests(tmp_path, layer | {"link": link}, serialized_plan=plan)


def test_unlike_configurations_in_one_cache_keep_their_digests(tmp_path):
    for layer in (
        {},
        {"link": {"fidelity": 1}},
        {"link": {"fidelity": 0.999}},
        {"link": {"fidelity": 0.8125}},
        {"link": {"pair_bias": [0, 0, 1]}},
        {"link": {"success_probability": 0.3}},
        {"link": {"purification_rounds": 1}},
        {"link": {"memory_t2": "1 ms"}},
        {"qpu": {"t1": "1 s", "t2": "1 s"}},
        {"qpu": {"measurement_time": "3 ms"}},
        {"qpu": {"protocol_error": 0.01}},
        {"network": {"comm_qubits": 2}},
        {"network": {"topology": "line"}},
        {"plan": {"remote_gate": "state"}},
    ):
        assert_equal_digests(tmp_path, layer)


@pytest.mark.parametrize(
    "layer",
    [
        {},
        {"network": {"topology": "line"}, "plan": {"prefetch_depth": 2}},
        {"network": {"comm_qubits": 2}, "plan": {"remote_gate": "state"}},
    ],
)
def test_a_rebuild_in_threads_has_the_same_outputs(layer):
    expected = compile_memory(layer)
    rebuilt = compile_memory(layer, serialized_plan=expected.serialized_plan, thread_count=8)
    rebuilt.build_outputs()
    assert rebuilt.program_digest == expected.program_digest
    assert rebuilt.build_decoder_model() == expected.build_decoder_model()
    assert rebuilt.summary == expected.summary | {"alternatives": []}


def copy_values(rows):
    return {"values": rows["value"].copy()}


def test_key_covers_fields_but_not_padding(tmp_path):
    dtype = np.dtype([("flag", "?"), ("value", "i8")], align=True)
    for padding, value in ((1, 5), (2, 5), (2, 6)):
        rows = np.full(dtype.itemsize, padding, np.uint8).view(dtype)
        rows["flag"], rows["value"] = True, value
        assert cache.call_cached(tmp_path, copy_values, rows)["values"].tolist() == [value]
    assert len(list(tmp_path.iterdir())) == 2
    with pytest.raises(TypeError):
        cache.call_cached(tmp_path, copy_values, {"value": rows})


def test_entry_above_half_of_the_limit_evicts_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "_MAX_CALL_CACHE_BYTES", 4 << 20)
    rows = np.ones(1 << 19, [("value", "i8")])
    cache.call_cached(tmp_path, copy_values, rows[:1])
    paths = list(tmp_path.iterdir())
    assert cache.call_cached(tmp_path, copy_values, rows)["values"].sum() == len(rows)
    assert list(tmp_path.iterdir()) == paths
