"""The race decides between finalists that the objective cannot order."""

import stim

from tests.support.plans import sample_error_rate
from tests.support.simulation import compile_text

GATES = (
    "SWAP 6 3;S 7 7;H 2;SWAP 2 1;S 2 5;SWAP 7 0;CY 0 1;H 2;CY 5 0 4 2;H 4;SWAP 1 0;"
    "CY 2 6;CX 1 3;CZ 3 6;SWAP 3 5;CZ 2 0;S 5;CZ 1 5;CY 2 5;S 4;CZ 5 6;S 7"
)


def test_finalists_without_a_known_logical_error_take_part_in_the_race():
    forward, qubits = stim.Circuit(GATES.replace(";", "\n")), " ".join(map(str, range(8)))
    lines = [f"R {qubits}", f"X_ERROR(0.001) {qubits}", str(forward)]
    lines += [f"DEPOLARIZE1(0.001) {qubits}", str(forward.inverse()), f"M {qubits}"]
    lines += [
        *(f"DETECTOR rec[-{index}]" for index in range(1, 8)),
        "OBSERVABLE_INCLUDE(0) rec[-8]",
    ]
    default, restricted = (
        sample_error_rate(
            compile_text("\n".join(lines), {"network": {"qpu_count": 4}, "plan": plan})
        )
        for plan in ({}, {"remote_gate": "gate"})
    )
    assert default < 3 * restricted
