"""Demands that would deadlock if QPUs reserved their communication qubits one at a time."""

import pytest

from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch

QPU_COUNT = 64
CUTOFF = 0.03


def build_cyclic_circuit():
    """In each layer QPU i acts on QPU i + shift. The layers then run in reverse, undoing them."""
    layers = [
        "CX " + " ".join(f"{2 * i} {2 * ((i + shift) % QPU_COUNT) + 1}" for i in range(QPU_COUNT))
        for shift in (1, 2, 5)
    ]
    qubits = " ".join(map(str, range(2 * QPU_COUNT)))
    forward = [line for layer in layers for line in (f"H {qubits}", layer)]
    return "\n".join([*forward, *reversed(forward), f"M {qubits}"])


@pytest.mark.parametrize(
    ("topology", "comm_qubits", "remote_gate"),
    [
        ("all_to_all", 1, "gate"),
        ("all_to_all", 1, "auto"),
        ("all_to_all", 2, "state"),
        ("all_to_all", 4, "auto"),
        ("ring", 2, "gate"),
        ("ring", 2, "state"),
        ("grid", 4, "auto"),
    ],
)
def test_batch_finishes_and_no_pair_outlives_the_cutoff(topology, comm_qubits, remote_gate):
    network = {"topology": topology, "comm_qubits": comm_qubits}
    sections = {
        "network": {"qpu_count": QPU_COUNT, "data_qubits": 2, **network},
        "link": {"cutoff": CUTOFF, "success_probability": 0.1},
        "plan": {"partition": [q // 2 for q in range(2 * QPU_COUNT)], "remote_gate": remote_gate},
    }
    batch = simulate_batch(compile_text(build_cyclic_circuit(), IDEAL_NETWORK, sections), 500)
    assert batch.get_mean("link_ebit_count") >= QPU_COUNT
    assert not batch.get_samples("measurements").any()
    assert batch.to_seconds(batch.statistics.max_pair_age, "tick_s") <= CUTOFF
