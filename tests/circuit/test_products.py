import numpy as np
import pytest
import stim

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.export import format_circuit
from tests.support.random_circuits import InstructionSource


def draw_sorted_circuit(seed, names):
    source = InstructionSource(seed, 6, "none")
    lines = [source.draw_operation(name, has_feedback=False) for name in names]
    text = "\n".join([f"I {source.qubits[-1]}", *lines])
    circuit = parse_circuit(text)
    placement = np.random.default_rng(seed).integers(3, size=circuit.qubit_count)
    return text, circuit, sort_products(circuit, placement)


@pytest.mark.parametrize("seed", range(30))
def test_sorted_rotations_keep_the_tableau(seed):
    text, _, result = draw_sorted_circuit(seed, ["SPP", "ISWAP", "SPP_DAG", "SWAP", "H", "SPP"])
    assert (
        stim.Circuit(format_circuit(result, keeps_labels=True)).to_tableau()
        == stim.Circuit(text).to_tableau()
    )


@pytest.mark.parametrize("seed", range(30))
def test_sorted_measurements_keep_signed_flows_and_groups(seed):
    text, circuit, result = draw_sorted_circuit(seed, ["MPP", "CX", "MYY", "SPP", "MXX", "MZZ"])
    exported = stim.Circuit(format_circuit(result, keeps_labels=True))
    assert exported.has_all_flows(stim.Circuit(text).flow_generators())
    for field in ("kind", "duration", "flags", "argument"):
        np.testing.assert_array_equal(result.operations[field], circuit.operations[field])


def test_chain_crosses_each_boundary_once_in_each_direction():
    placement = np.array([0, 1, 2, 0, 1, 2, 0])
    result = sort_products(parse_circuit("MPP X0*Y1*Z2*X3*Y4*Z5*X6"), placement)
    gates = result.operations[result.operations["kind"] == model.GATE2]
    assert (placement[gates["a"]] != placement[gates["b"]]).sum() == 4
