import json
import math
import re

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.batch_size import choose_batch_size
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.errors import InvalidInputError, QpunetError, RefusalError
from tests.support.simulation import build_configuration, compile_text, simulate_batch

MEMORY = generate_circuit_text("surface_code:rotated_memory_x", 5, 4, 0.001)
NETWORK = {"network": {"qpu_count": 4}}
BASELINE = {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"}}


@pytest.mark.parametrize("remote_gate", ["auto", "gate", "state"])
def test_serialized_plan_and_cache_rebuild_the_same_programs(remote_gate, tmp_path):
    configuration = build_configuration(MEMORY, NETWORK, {"plan": {"remote_gate": remote_gate}})
    original = compile_configuration(configuration, MEMORY)
    rebuilt = [compile_configuration(configuration, MEMORY, tmp_path) for _ in range(2)]
    rebuilt.append(
        compile_configuration(configuration, MEMORY, serialized_plan=original.serialized_plan)
    )
    assert {compiled.program_digest for compiled in rebuilt} == {original.program_digest}


def test_serialized_plan_of_another_format_version_is_rejected():
    compiled = compile_text(MEMORY, NETWORK, BASELINE)
    with pytest.raises(QpunetError, match="format version 200"):
        compile_configuration(
            compiled.configuration, MEMORY, serialized_plan=b"\xc8" + compiled.serialized_plan[1:]
        )


@pytest.mark.parametrize(
    ("layer", "changes_streams"),
    [
        ({"shots": 5, "decoder": "none", "max_errors": 1, "postselected_detectors": [0]}, False),
        ({"seed": 1}, True),
        ({"batch_size": 100}, True),
        ({"link": {"fidelity": 0.96}}, True),
    ],
)
def test_stream_key_dependencies(layer, changes_streams):
    keys = {compile_text(MEMORY, NETWORK, BASELINE, extra).stream_key for extra in ({}, layer)}
    assert len(keys) == 1 + changes_streams


def test_reference_circuit_has_the_documented_batch_size():
    text = generate_circuit_text("surface_code:rotated_memory_x", 31, 54, 0.001)
    assert choose_batch_size(parse_circuit(text)) == 16_384


def test_summary_predicts_what_a_batch_measures():
    compiled = compile_text(MEMORY, NETWORK, BASELINE)
    summary = json.loads(json.dumps(compiled.summary, allow_nan=False))
    batch, predicted = simulate_batch(compiled, 20_000), summary["predicted"]
    duration = batch.to_seconds(batch.get_mean("duration"))
    assert predicted["duration_lower_bound_s"] < duration
    assert predicted["mean_duration_s"] == pytest.approx(duration, rel=0.02)
    assert summary["ebits_per_shot"] == batch.get_mean("link_ebit_count")
    assert summary["correction_bits_per_shot"] == 2 * summary["remote_gate_count"]
    assert summary["expected_faults"]["pair_infidelity"] == pytest.approx(
        0.03 * summary["ebits_per_shot"]
    )
    timeline = summary["timeline"]
    occupied_time = sum(timeline["occupancy"]) * timeline["bin_s"] * 16
    measured_time = batch.to_seconds(batch.get_mean("qpu_occupied_time"))
    assert occupied_time == pytest.approx(measured_time, rel=0.05)


@pytest.mark.parametrize(
    ("layer", "message"),
    [
        ({"budget": {"max_ebits": 3}}, r"max_ebits = 3, but the best plan found uses \d+"),
        ({"budget": {"max_duration": "1 ms"}}, r"max_duration = 0.001 s, but .* takes 0\.\d+ s"),
        ({"budget": {"min_pair_fidelity": 0.98}}, r"min_pair_fidelity = 0.98, but .* 0.97"),
        ({"link": {"success_probability": 1e-9}}, r"success_probability = 1e-09"),
        ({"link": {"purification_rounds": 2, "cutoff": "1 us"}}, "practically never"),
        (
            {"link": {"purification_rounds": 9}, "network": {"comm_qubits": 20}},
            r"cutoff = 0.1 s: one waits at least 0.128 s",
        ),
        ({"qpu": {"measurement_time": 1e6}}, "qpu.measurement_time"),
    ],
)
def test_refusal_gives_the_numbers(layer, message):
    with pytest.raises(RefusalError, match=message):
        compile_text(MEMORY, NETWORK, BASELINE, layer)


@pytest.mark.parametrize(
    "layer",
    [
        {"link": {"attempt_time": 0, "cutoff": "1 ns"}},
        {"link": {"attempt_time": "1 ns", "success_probability": 1e-7}},
        {"link": {"attempt_time": 1000.0, "cutoff": math.inf}},
        {"qpu": {"t1": "1 ns", "t2": "1 ns"}},
    ],
)
def test_extreme_times_keep_the_mean_attempt_count(layer):
    compiled = compile_text("CX 0 1\nM 0 1", {"network": {"qpu_count": 2}}, BASELINE, layer)
    link, batch = compiled.configuration.link, simulate_batch(compiled, 20_000)
    attempt_count = batch.get_mean("link_attempt_count")
    assert attempt_count == pytest.approx(1 / link.success_probability, rel=0.04)
    expected_duration = attempt_count * link.attempt_time + 0.7e-3  # A gate and a measurement.
    assert batch.to_seconds(batch.get_mean("duration")) == pytest.approx(
        expected_duration, rel=1e-4
    )


@pytest.mark.parametrize("text", ["", "TICK", "MPAD 1 0", "H 7", "DETECTOR"])
def test_circuit_without_interactions_runs(text):
    compiled = compile_text(text, NETWORK)
    assert compiled.summary["ebits_per_shot"] == 0
    expected = [[True, False]] * 3 if "MPAD" in text else [[]] * 3
    assert simulate_batch(compiled, 3).get_samples("measurements").tolist() == expected


def test_cache_builds_each_key_once(tmp_path):
    built = []

    def get_value(circuit_digest, *key_parts):
        def build():
            built.append(key_parts)
            return {"value": np.array(len(built))}

        return int(StageCache(tmp_path, circuit_digest).get_arrays(key_parts, build)["value"])

    # The repr of a long array leaves out its middle.
    first, second = np.zeros((2, 10_000))
    second[5000] = 1
    keys = [("a", first), ("a", second), ("b", first), ("a", first)]
    assert [get_value(*key) for key in keys] == [1, 2, 3, 1]


def test_missing_postselected_detector_is_rejected_with_the_plan():
    text = "CX 0 1\nM 0 1\nDETECTOR rec[-1]"
    compile_text(text, NETWORK, {"postselected_detectors": [0]})
    with pytest.raises(InvalidInputError, match="has index 1, but the circuit has 1 detectors"):
        compile_text(text, NETWORK, {"postselected_detectors": [1]})


@pytest.mark.parametrize("round_count", [2, "auto"])
@pytest.mark.parametrize("last_qpu", [1, 2])
def test_refusal_gives_a_fidelity_that_pairs_reach(last_qpu, round_count):
    sections = {
        "network": {"qpu_count": 3, "topology": "line", "comm_qubits": 8},
        "link": {"purification_rounds": round_count, "memory_t2": math.inf},
        "qpu": {"protocol_error": 0.005},
        "plan": {"partition": [0, last_qpu], "remote_gate": "gate"},
    }
    with pytest.raises(RefusalError, match="fidelity at most") as error:
        compile_text("CX 0 1", sections, {"budget": {"min_pair_fidelity": 0.9999}})
    stated = re.search(r"purification_rounds = 2 .*? at most (\d\.\d+)", str(error.value))[1]
    compiled = compile_text("CX 0 1", sections, {"link": {"purification_rounds": 2}})
    assert 0 <= simulate_batch(compiled, 64).mean_pair_fidelity - float(stated) < 1e-4


def test_budget_of_ebits_is_also_tried_with_the_shortest_plans():
    text = generate_circuit_text("color_code:memory_x", 3, 3, 0.001, alternate_rounds=True)
    sections = {
        "network": {"qpu_count": 2},
        "link": {"fidelity": 0.9, "memory_t2": math.inf, "cutoff": 0.02},
        "plan": {"partition": "random"},
    }
    ebits = compile_text(text, sections, {"plan": {"objective": "duration"}}).summary[
        "ebits_per_shot"
    ]
    compiled = compile_text(text, sections, {"budget": {"max_ebits": ebits}})
    assert compiled.summary["ebits_per_shot"] <= ebits


def test_refusal_says_that_swapped_pairs_are_worse_than_their_links():
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "plan": {"partition": [0, 2]}}
    with pytest.raises(RefusalError, match="further if pairs are swapped"):
        compile_text("CX 0 1", sections, {"budget": {"min_pair_fidelity": 0.98}})
