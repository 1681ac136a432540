"""Explicit routings, for sequences of actions that the planner rarely chooses."""

import re

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.model import PAULI_NAMES
from qpunet.simulation.compiler import routing_actions as actions
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.serialized_plans import serialize_plan
from qpunet.simulation.pipeline.compilation import compile_configuration
from tests.support.distributions import assert_same_rates
from tests.support.simulation import IDEAL_NETWORK, build_configuration, simulate_batch

OPEN_BOTH = [(4, actions.OPEN_COPY, 1), (4, actions.OPEN_COPY, 2)]
SEQUENCES = {
    "promote": [(5, actions.PROMOTE_COPY, 1), (9, actions.CLOSE_COPY, 2)],
    "store_and_promote": [
        (5, actions.STORE, 1),
        (7, actions.PROMOTE_COPY, 1),
        (9, actions.PROMOTE_COPY, 2),
    ],
    "teleport_with_open_copies": [
        (5, actions.CLOSE_COPY, 1),
        (5, actions.TELEPORT, 1),
        (7, actions.STORE, 1),
        (9, actions.CLOSE_COPY, 2),
    ],
}


def build_choi_circuit(basis, gate):
    """Qubit 0 controls qubits 1 and 2 around `gate` and a channel. Qubit 3 is its reference."""
    after = stim.PauliString(basis).after(stim.Circuit(f"{gate} 0"))
    unitary = f"H 3 1 2\nCX 3 0\n{basis}CY 0 1\n{gate} 0\n%s\n{'IXYZ'[after[0]]}CZ 0 2 0 1\n"
    stabilizers = stim.Circuit(unitary % "").to_tableau().to_stabilizers()
    observables = [
        f"OBSERVABLE_INCLUDE({index}) "
        + " ".join(f"{'IXYZ'[stabilizer[qubit]]}{qubit}" for qubit in stabilizer.pauli_indices())
        for index, stabilizer in enumerate(stabilizers)
    ]
    return unitary % "PAULI_CHANNEL_1(0.05, 0.1, 0.2) 0" + "\n".join(observables)


def measure_observables(text):
    """Replace each observable on Pauli targets by a measurement of their product."""
    return re.sub(
        r"OBSERVABLE_INCLUDE\(\d\) (.+)", lambda match: "MPP " + match[1].replace(" ", "*"), text
    )


@pytest.mark.parametrize("gate", ["I", "Y", "H", "C_XNYZ", "SQRT_X_DAG"])
@pytest.mark.parametrize("basis", "XYZ")
@pytest.mark.parametrize("sequence", SEQUENCES)
def test_root_moves_while_copies_are_open(sequence, basis, gate):
    text = build_choi_circuit(basis, gate)
    rows = [
        (position, kind, PAULI_NAMES.index(basis), 0, qpu)
        for position, kind, qpu in OPEN_BOTH + SEQUENCES[sequence]
    ]
    routing = actions.Routing(np.array([0, 1, 2, 0], np.int32), np.array(rows, actions.ACTION))
    configuration = build_configuration(text, IDEAL_NETWORK, {"network": {"qpu_count": 3}})
    serialized_plan = serialize_plan(routing, ScheduleOptions())
    compiled = compile_configuration(configuration, text, serialized_plan=serialized_plan)

    def sample_observables(source):
        sampler = stim.Circuit(source).compile_detector_sampler(seed=0)
        return sampler.sample(5000, append_observables=True)

    expected = sample_observables(text)
    assert_same_rates(simulate_batch(compiled, 5000).get_samples("observables"), expected)
    assert_same_rates(sample_observables(compiled.export()), expected)

    # Frames cannot show a wrong sign, so the noiseless export's stabilizers are compared too.
    exported, original = (
        stim.Circuit(measure_observables(source)).without_noise().reference_sample()[-4:]
        for source in (compiled.export(), text)
    )
    np.testing.assert_array_equal(exported, original)
