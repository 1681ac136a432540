"""What `plan` times, on a clock that only the decoder advances."""

import math
import types

import numpy as np
import pytest
import stim

from qpunet.simulation.decoding import timing
from tests.support.decoding import create_model, generate_memory
from tests.support.simulation import IDEAL_NETWORK, compile_text

TEXT = generate_memory(distance=5)


def measure_with_fake_decoder(monkeypatch, compiled, get_seconds):
    clock = types.SimpleNamespace(seconds=0.0, thread_time=lambda: clock.seconds)

    def predict(syndromes):
        clock.seconds += get_seconds(syndromes)
        return syndromes

    monkeypatch.setattr(timing, "time", clock)
    monkeypatch.setattr(timing, "load_decoder", lambda *_: predict)
    return timing.measure_decoder_seconds(compiled.decoder_model, 1, compiled.write_programs)


def test_times_the_decoder_on_the_circuits_own_shots(monkeypatch):
    settings = {"decoder": "bplsd", "decoder_options": {"detectors": "connected"}}
    compiled = compile_text(TEXT, IDEAL_NETWORK, settings, {"network": {"qpu_count": 1}})
    events = stim.Circuit(TEXT).compile_detector_sampler(seed=0).sample(10_000)
    expected = 1e-5 * events[:, compiled.decoder_model["node_detectors"]].sum(axis=1).mean()
    shot_s = measure_with_fake_decoder(
        monkeypatch, compiled, lambda syndromes: 1e-5 * np.bitwise_count(syndromes).sum()
    )
    assert shot_s == pytest.approx(expected, rel=0.08)


def test_only_shots_with_a_failure_of_a_qpu_are_timed_with_heralds(monkeypatch):
    """A library rebuilds its matrix for each such shot, and one failure fires many heralds."""
    settings = {"decoder": "bplsd", "network": {"qpu_count": 1}, "qpu": {"failure_rate": 20}}
    compiled = compile_text(generate_memory(distance=5, noise=0), IDEAL_NETWORK, settings)
    duration_s = compiled.summary["predicted"]["mean_duration_s"]
    fraction = measure_with_fake_decoder(
        monkeypatch, compiled, lambda syndromes: 1e-4 * syndromes.any(axis=1).sum()
    )
    assert fraction / 1e-4 == pytest.approx(1 - math.exp(-20 * duration_s), rel=0.2)


@pytest.mark.parametrize("name", ["matching", "matching-correlated", "none", "plugin:any"])
def test_matchers_and_plugins_are_not_run(name, monkeypatch):
    monkeypatch.setattr("tests.support.decoding.check_installed", lambda _: None)
    assert timing.measure_decoder_seconds(create_model(TEXT, name), 1, pytest.fail) is None
