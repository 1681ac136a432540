"""Circuits for the hardware's heralded errors, and Stim circuits that spell out their effect."""

import itertools

import stim

_REMOTE_GATE = """
    H 0 3
    CX 0 1 3 2
    CX 1 2
    {}
    OBSERVABLE_INCLUDE(0) X0 X1 X2
    OBSERVABLE_INCLUDE(1) Z0 Z1
    OBSERVABLE_INCLUDE(2) X3 X2
    OBSERVABLE_INCLUDE(3) Z3 Z2 Z1
"""
REMOTE_GATE = _REMOTE_GATE.format("")
"""Its observables identify any Pauli error of `CX 1 2`."""

FAILING_QUBITS = "RX 1\nM 0\nMX 1\nM 2\nDETECTOR rec[-3]\nDETECTOR rec[-2]\nDETECTOR rec[-1]"


def spell_joint_erasure(probability, *choices):
    """Return a chain that flips qubit 9, and applies one of each of `choices` uniformly."""
    cases = list(itertools.product(*choices))
    share = probability / len(cases)
    return "\n".join(
        f"{'ELSE_CORRELATED_ERROR' if index else 'E'}({share / (1 - index * share)}) "
        f"X9 {' '.join(case)}"
        for index, case in enumerate(cases)
    )


def spell_erased_gate(probability):
    """Return `REMOTE_GATE` with a herald for the Pauli twirl of skipping its gate."""
    erasure = spell_joint_erasure(probability, ["", "Z1"], ["", "X2"])
    return _REMOTE_GATE.format(f"{erasure}\nM 9\nDETECTOR rec[-1]")


def spell_failed_qubits(probability):
    """Return `FAILING_QUBITS` with one failure of qubits 0 and 1, and a herald for each."""
    paulis = (["", f"X{qubit}", f"Y{qubit}", f"Z{qubit}"] for qubit in (0, 1))
    text = FAILING_QUBITS.replace("M 0", f"{spell_joint_erasure(probability, *paulis)}\nM 0")
    return text + "\nM 9" + "\nDETECTOR rec[-1]" * 2


def sample_targets(text, shot_count):
    """Return Stim's bool[shot, bit] of the detectors, and then the observables."""
    sampler = stim.Circuit(text).compile_detector_sampler(seed=0)
    return sampler.sample(shot_count, append_observables=True)
