"""The results depend on every correction, so the equivalence tests would notice a missing one."""

import dataclasses

import numpy as np
import pytest

from qpunet.simulation.circuit import model
from qpunet.simulation.engine import local
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch

CIRCUIT = """
    H 0 3
    CX 0 1 3 2 1 2
    H 1 2
    CX 1 2
    OBSERVABLE_INCLUDE(0) X0 Z2
    OBSERVABLE_INCLUDE(1) Z0 X1 X2
    OBSERVABLE_INCLUDE(2) X3 Z1 Z2
    OBSERVABLE_INCLUDE(3) Z3 X1
"""
"""The observables are a complete set of stabilizers, so any Pauli error flips one."""


@pytest.fixture(params=["gate", "state"])
def compiled(request):
    sections = {
        "network": {"qpu_count": 2, "data_qubits": 2},
        "plan": {"partition": [0, 0, 1, 1], "remote_gate": request.param},
    }
    compiled = compile_text(CIRCUIT, IDEAL_NETWORK, sections)
    assert not count_failed_shots(compiled)
    return compiled


def count_failed_shots(compiled):
    return simulate_batch(compiled, 256).get_samples("observables").any(axis=1).sum()


def test_removing_any_protocol_correction_corrupts_the_state(compiled):
    evaluation = compiled.plan.evaluation
    circuit = evaluation.protocols.circuit
    corrections = np.flatnonzero(circuit.operations["kind"] == model.FEEDBACK)
    assert len(corrections) == 2 * compiled.summary["ebits_per_shot"] > 0
    for index in corrections:
        operations = circuit.operations.copy()
        operations["kind"][index], operations["code"][index] = model.GATE1, model.PAULI_I
        protocols = dataclasses.replace(
            evaluation.protocols, circuit=dataclasses.replace(circuit, operations=operations)
        )
        plan = dataclasses.replace(
            compiled.plan, evaluation=dataclasses.replace(evaluation, protocols=protocols)
        )
        assert count_failed_shots(dataclasses.replace(compiled, plan=plan)) > 64


def run_with_lost_message(compiled, monkeypatch, lost_index, is_zeroed):
    """Zero one message, or withhold it until nothing else can run.

    Returns the failed shot count, whether any run was left waiting, and the message count.
    """
    messages, unfinished = [], []

    def exchange_corrections(runs):
        withheld = []
        for _ in range(2):
            for qpu, run in [*enumerate(runs)] * 20:
                for peer, sequence, payload in run.advance():
                    messages.append(sequence)
                    if len(messages) - 1 != lost_index:
                        runs[peer].deliver(qpu, sequence, payload)
                    elif is_zeroed:
                        runs[peer].deliver(qpu, sequence, np.zeros_like(payload))
                    else:
                        withheld.append((runs[peer], qpu, sequence, payload))
            unfinished.extend(run for run in runs if not run.is_finished)
            while withheld:
                run, *message = withheld.pop()
                run.deliver(*message)

    monkeypatch.setattr(local, "exchange_corrections", exchange_corrections)
    return count_failed_shots(compiled), bool(unfinished), len(messages)


def test_every_message_is_awaited_and_its_bits_are_used(compiled, monkeypatch):
    failed_count, has_stalled, message_count = run_with_lost_message(
        compiled, monkeypatch, -1, False
    )
    assert (failed_count, has_stalled) == (0, False)
    assert message_count >= 2
    for index in range(message_count):
        assert run_with_lost_message(compiled, monkeypatch, index, False)[:2] == (0, True)
        assert run_with_lost_message(compiled, monkeypatch, index, True)[0] > 64
