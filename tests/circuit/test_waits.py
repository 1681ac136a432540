"""Delays, barriers and TICKs in Stim text."""

import pytest

from qpunet.simulation.circuit.model import BARRIER, DELAY, INSTANT, ONE_QUBIT_GATE_TIME, TICK
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.support.errors import InvalidInputError
from tests.support.simulation import compile_text


def list_waits(text):
    circuit = parse_circuit(text)
    return [
        (kind, start, circuit.qubit_labels[circuit.operations["a"][start:stop]].tolist(), seconds)
        for kind, start, stop, seconds in circuit.waits.tolist()
    ]


def test_waits_keep_their_positions_through_blocks_and_annotations():
    text = """
        M 4
        DETECTOR rec[-1]
        REPEAT 2 {
            I[delay=5ms] 4 9
            TICK
            I[barrier] 9 7
            OBSERVABLE_INCLUDE(0) rec[-1]
        }
        I[barrier]
        TICK
    """
    assert list_waits(text) == [
        (DELAY, 1, [4, 9], 0.005),
        (TICK, 3, [], 0),
        (BARRIER, 3, [9, 7], 0),
        (DELAY, 5, [4, 9], 0.005),
        (TICK, 7, [], 0),
        (BARRIER, 7, [9, 7], 0),
        (TICK, 9, [], 0),
    ]


@pytest.mark.parametrize("tag", ["delay=200us", " Delay = 0.2 MS ", "delay=2e-4", "delay=200µs"])
def test_delay_spellings(tag):
    assert list_waits(f"\ufeffi[{tag}] 0 # comment\r\n") == [(DELAY, 0, [0], 0.0002)]


def test_only_waits_take_no_gate_time():
    text = "I[barrier] 0\nI[delayed] 0\nI 0\nH[delay=1s] 0"
    durations = parse_circuit(text).operations["duration"].tolist()
    assert durations == [INSTANT] + [ONE_QUBIT_GATE_TIME] * 3
    assert len(list_waits(text)) == 1


@pytest.mark.parametrize(
    "line",
    [
        "I[delay] 0",
        "I[delay:5ms] 0",
        "I[delay5ms] 0",
        "I[Delay_0.5 µs] 0",
        "I[delay=5 dt] 0",
        "I[delay=-1] 0",
        "I[delay=inf] 0",
        "II[barrier] 0 1",
        "TICK[delay=1ms]",
    ],
)
def test_malformed_wait_is_refused_with_its_line(line):
    with pytest.raises(InvalidInputError, match=r"line 2, .*: .*delay"):
        parse_circuit(f"H 0\n{line}")


def test_standard_noise_skips_waits():
    waits = "I[delay=1ms] 0\nI[barrier] 0 1\n"
    assert add_noise(waits + "I 0", 0.5) == waits + "I 0\nDEPOLARIZE1(0.5) 0\n"


def test_export_keeps_adjacent_barriers_apart():
    text = "H 0\nI[barrier] 0 1\nI[barrier] 2 3\nI[delay=1ms] 2\nM 0 1 2 3"
    waits = list_waits(compile_text(text, {"network": {"qpu_count": 1}}).export())
    assert [qubits for _, _, qubits, _ in waits] == [[0, 1], [2, 3], [2]]
