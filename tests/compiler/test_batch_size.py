import pytest

from qpunet.simulation.circuit.codes import build_bicycle_code, generate_code_memory
from qpunet.simulation.circuit.generators import generate_circuit_text
from tests.support.simulation import compile_text

MEMORY = generate_circuit_text("surface_code:rotated_memory_x", 5, 4, 0.001)
SECTIONS = {
    "network": {"qpu_count": 2},
    "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
}


@pytest.mark.parametrize("decoder", ["bposd", "plugin:any"])
def test_slow_decoder_gets_small_batches_of_the_same_streams(decoder):
    fast, slow = (compile_text(MEMORY, SECTIONS, {"decoder": name}) for name in ("auto", decoder))
    assert slow.batch_size <= 512 < 100_000 < fast.batch_size
    assert slow.stream_key == fast.stream_key
    explicit = compile_text(MEMORY, SECTIONS, {"decoder": decoder, "batch_size": 5000})
    assert explicit.batch_size == 5000


def test_matching_decoders_share_a_batch_size():
    names = ("none", "matching", "matching-correlated", "pymatching", "pymatching-correlated")
    assert len({compile_text(MEMORY, SECTIONS, {"decoder": n}).batch_size for n in names}) == 1


def test_default_decoder_of_a_bicycle_code_gets_batches_of_under_a_second():
    text = generate_code_memory(build_bicycle_code(), 3, 0.001)
    summary = compile_text(text, SECTIONS, {"network": {"qpu_count": 4}}).summary
    assert summary["decoder"] == "bp-ensemble"
    assert 0.1 < summary["batch_size"] * summary["cpu_s_per_shot"]["decoding"] < 1
