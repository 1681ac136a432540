"""Suggested settings, against Stim and PyMatching."""

import pytest
import stim

from qpunet.simulation.circuit.alternation import alternate_rounds
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.pipeline.suggestions import list_suggestions
from tests.support.plans import sample_error_rate
from tests.support.simulation import compile_text

PLAN = {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "full", "effort": 0.1}}


@pytest.mark.parametrize(("fidelity", "t2", "expected"), [(0.85, "inf", True), (0.99, 10, False)])
def test_purification_is_suggested_where_it_halves_the_sampled_rate(fidelity, t2, expected):
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 3, 0.001)
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": fidelity}, "qpu": {"t2": t2}}
    compiled = compile_text(text, sections, PLAN)
    purified = compile_text(text, sections, PLAN, {"link": {"purification_rounds": "auto"}})
    keys = [item["key"] for item in list_suggestions(compiled, None)]
    assert ("link.purification_rounds" in keys) == expected
    assert (sample_error_rate(compiled) > 2 * sample_error_rate(purified)) == expected


@pytest.mark.parametrize(
    ("partition", "qpu_count", "expected"), [("strips", 4, 3), ("graph", 1, 5)]
)
def test_alternation_is_not_suggested_where_it_lowers_a_distance(
    monkeypatch, partition, qpu_count, expected
):
    monkeypatch.setattr("qpunet.simulation.pipeline.suggestions.MIN_GAIN", 0)
    text = generate_circuit_text("surface_code:lattice_surgery_x", 5, 5, 0.001)
    network = {"qpu_count": qpu_count, "data_qubits": 120 // qpu_count + 20}
    sections = {"network": network, "plan": {"partition": partition}}
    alternated = compile_text(alternate_rounds(text), PLAN, sections)
    assert len(stim.Circuit(alternated.export()).shortest_graphlike_error()) == expected
    keys = [item["key"] for item in list_suggestions(compile_text(text, PLAN, sections), None)]
    assert ("circuit.alternate_rounds" in keys) == (expected == 5)
