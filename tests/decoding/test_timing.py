"""What `plan` times, on a clock that only the decoder advances."""

import types

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding import timing
from tests.support.decoding import create_model, generate_memory

TEXT = generate_memory(distance=5)


def test_times_the_decoder_on_the_circuits_own_shots(monkeypatch):
    clock = types.SimpleNamespace(seconds=0.0, thread_time=lambda: clock.seconds)

    def predict(syndromes):
        clock.seconds += 1e-5 * np.bitwise_count(syndromes).sum()
        return syndromes

    monkeypatch.setattr(timing, "time", clock)
    monkeypatch.setattr(timing, "load_decoder", lambda *_: predict)
    model = create_model(TEXT, "bplsd", detectors="connected")
    events = stim.Circuit(TEXT).compile_detector_sampler(seed=0).sample(10_000)
    expected = 1e-5 * events[:, model["node_detectors"]].sum(axis=1).mean()
    shot_s = timing.measure_decoder_seconds(parse_circuit(TEXT), model)
    assert shot_s == pytest.approx(expected, rel=0.08)


@pytest.mark.parametrize("name", ["matching", "matching-correlated", "none", "plugin:any"])
def test_matchers_and_plugins_are_not_run(name, monkeypatch):
    monkeypatch.setattr("tests.support.decoding.check_installed", lambda _: None)
    assert timing.measure_decoder_seconds(parse_circuit(TEXT), create_model(TEXT, name)) is None
