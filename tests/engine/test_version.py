"""A stored plan must replay its committed shots for as long as `ENGINE_VERSION` stays the same."""

from pathlib import Path

from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.engine_version import ENGINE_VERSION
from tests.support.simulation import build_configuration, simulate_batch

STORED_PLAN = Path(__file__).parent / "stored_plan"
SECTIONS = {"network": {"qpu_count": 4, "topology": "line"}, "qpu": {"t1": 20}, "seed": 3}
DIGESTS_BY_VERSION = {
    3: ("32bfd25ee09850e35d6f8f3ebdb5e022", "3fc628f073d26a63c6ebd0b503887b81"),
    4: ("9ef4beccc900417c8ed534dad97e09af", "6885065054601fd2cfe3f0dc9092dba4"),
    5: ("f5ead976fa0787a694706e15756e7e54", "74956544014cc5e571f673439b611e91"),
    6: ("746cee955fa994941e96003ded763850", "fe0452573a262a9397e241c1447ec987"),
    7: ("746cee955fa994941e96003ded763850", "65763a94eddeda01ebb780c64bf3e776"),
    8: ("a28d1d01c0fa37a7d8bfb015a5f90b1d", "108964e7a588d610dfa0518ddd6dc53b"),
    9: ("6ccdfb0ef4d6a2f35873b0d32c0ae758", "ddc3cdc64d93370ee86a187a5ac952b2"),
}


def test_change_of_bits_raises_the_engine_version():
    text = (STORED_PLAN / "circuit.stim").read_text()
    serialized_plan = (STORED_PLAN / "recipe-1.bin").read_bytes()
    compiled = compile_configuration(
        build_configuration(text, SECTIONS), text, serialized_plan=serialized_plan
    )
    digests = (compiled.program_digest, simulate_batch(compiled, 5000).digest)
    assert digests == DIGESTS_BY_VERSION[ENGINE_VERSION]
