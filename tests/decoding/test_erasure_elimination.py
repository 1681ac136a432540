"""The libraries' decoders eliminate only the faults of heralds that are erasures."""

import pytest

from tests.support.decoding import sample_shots, tally_shots

_REPETITION_CODE = """
M 0 1 2
DETECTOR rec[-1] rec[-2]
DETECTOR rec[-2] rec[-3]
OBSERVABLE_INCLUDE(0) rec[-1]
"""
CIRCUITS = {
    "flag of three faults": "E(0.01) X0 X3\nELSE_CORRELATED_ERROR(0.01) X1 X3\n"
    "ELSE_CORRELATED_ERROR(0.01) X2 X3\nM 3\nDETECTOR rec[-1]" + _REPETITION_CODE,
    "flag of four outcomes": "E(0.01) X3\nELSE_CORRELATED_ERROR(0.01) X0 X3\n"
    "ELSE_CORRELATED_ERROR(0.01) X1 X3\nELSE_CORRELATED_ERROR(0.01) X2 X3\nM 3\nDETECTOR rec[-1]"
    + _REPETITION_CODE,
    "X or Z": "H 0\nCX 0 1\nHERALDED_PAULI_CHANNEL_1(0, 0.02, 0, 0.02) 0\nDETECTOR rec[-1]\n"
    "MPP X0*X1 Z0*Z1\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-2]",
}
"""A shot has at most one fault, and the syndrome identifies it."""


@pytest.mark.parametrize("library", ["bposd", "bplsd", "relay-bp", "tesseract"])
@pytest.mark.parametrize("name", CIRCUITS)
def test_single_faults_of_a_herald_that_is_no_erasure_are_corrected(name, library):
    shots = sample_shots(CIRCUITS[name], 2000)
    assert shots.observables.any()
    assert tally_shots(CIRCUITS[name], library, shots).errors == 0


def test_auto_corrects_a_herald_of_x_or_z():
    shots = sample_shots(CIRCUITS["X or Z"], 2000)
    assert tally_shots(CIRCUITS["X or Z"], "auto", shots).errors == 0
