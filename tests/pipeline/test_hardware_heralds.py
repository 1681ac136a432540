"""The hardware's heralds in the decoders, the prediction, estimates and a running cluster."""

import math

import numpy as np
import pytest

from qpunet import Sweep
from qpunet.simulation.decoding.bundles import load_error_model
from qpunet.simulation.decoding.models import add_lookup_tables
from qpunet.simulation.decoding.tally import Tallier
from qpunet.spec.rates import compute_confidence_interval
from qpunet.support.errors import RefusalError
from tests.support.decoder_plugins import install_plugins
from tests.support.decoding import count_correlated_errors, generate_memory, sample_shots
from tests.support.distributions import append_pair_parities, assert_rate, assert_same_rates
from tests.support.erasures import (
    FAILING_QUBITS,
    REMOTE_GATE,
    sample_targets,
    spell_erased_gate,
    spell_failed_qubits,
)
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import IDEAL_NETWORK, compile_text, merge_sections, simulate_batch
from tests.support.timelines import INSTANT_OPERATIONS, simulate_cut

MEMORY = generate_memory(distance=5, rounds=3, noise=0.001)
CUT = {
    "network": {"qpu_count": 6, "data_qubits": 10},
    "link": {"fidelity": 0.995},
    "qpu": {"t2": 100},
    "plan": {"partition": "contiguous", "remote_gate": "gate", "effort": 0.1},
}
LIBRARIES = ["bposd", "bplsd", "relay-bp", "tesseract"]
EFFECTS = {
    "erasure": {"link": {"erasure_probability": 0.05}},
    "deadline": {"link": {"deadline": "60 ms"}},
    "failure": {"qpu": {"failure_rate": 0.1}},
}


def tally_batch(batch):
    tallier = Tallier(batch.readout, add_lookup_tables(batch.compiled.decoder_model))
    return tallier.tally(batch.records, batch.shot_count)


def test_shot_with_a_herald_of_the_hardware_is_impossible():
    text = "RX 0\nR 1\nCX[bell_pair] 0 1\nM 0 1"
    batch = simulate_cut(text, [0, 1], 5000, link={"erasure_probability": 0.2})
    assert tally_batch(batch).impossible_shots == batch.statistics.erased_pair_count > 0


@pytest.mark.parametrize("effect", EFFECTS)
def test_auto_uses_the_heralds_that_matching_ignores(effect):
    told, untold = (
        simulate_batch(compile_text(MEMORY, CUT, EFFECTS[effect], {"decoder": name}), 20_000)
        for name in ("auto", "matching")
    )
    assert told.digest == untold.digest
    assert told.compiled.summary["decoder"] == "matching-correlated"
    assert 0 < 2 * tally_batch(told).errors < tally_batch(untold).errors
    for batch in (told, untold):
        predicted, errors = (
            batch.compiled.summary["predicted_error_rate"],
            tally_batch(batch).errors,
        )
        assert predicted is None if effect == "failure" else 1 / 4 < predicted * 20_000 / errors < 4


@pytest.mark.xfail(reason="walks assume independent faults", raises=AssertionError, strict=True)
def test_failing_qpus_have_a_predicted_error_rate():
    assert compile_text(MEMORY, CUT, EFFECTS["failure"]).summary["predicted_error_rate"]


def test_makes_no_more_errors_than_pymatching_on_the_export():
    compiled = compile_text(MEMORY, CUT, EFFECTS["erasure"])
    text = compiled.export()
    errors = tally_batch(simulate_batch(compiled, 30_000)).errors
    assert 0 < errors <= count_correlated_errors(text, sample_shots(text, 30_000))


@pytest.mark.parametrize("decoder", ["auto", "bp-ensemble"])
def test_pairs_that_are_nearly_always_late_cost_only_their_own_qubits(decoder):
    """Three qubits of a repetition code get an erased pair. The fourth decides every shot."""
    text = "CX 4 0 4 1 4 2\nM 0 1 2 3\nOBSERVABLE_INCLUDE(0) rec[-4]\n"
    text += "".join(f"DETECTOR rec[-{index}] rec[-{index + 1}]\n" for index in (1, 2, 3))
    link = {"deadline": "1 ms", "success_probability": 0.001}
    batch = simulate_cut(text, [0, 0, 0, 0, 1], 5000, link=link, decoder=decoder)
    assert tally_batch(batch).errors == 0 < batch.get_samples("observables").sum()


@pytest.mark.parametrize("library", LIBRARIES)
def test_library_is_no_worse_than_matching_if_a_link_is_always_erased(library):
    text = generate_memory("surface_code:rotated_memory_z", noise=0.002)
    link = {"fidelity": 0.99, "override": [{"qpus": [0, 1], "erasure_probability": 1}]}
    cut = {"network": {"qpu_count": 3}, "link": link, "plan": CUT["plan"]}
    errors, plain_errors = (
        tally_batch(simulate_batch(compile_text(text, cut, {"decoder": name}), 4000)).errors
        for name in (library, "matching")
    )
    assert errors <= 1.2 * plain_errors


@pytest.mark.parametrize("library", LIBRARIES)
def test_library_decodes_the_heralds_of_a_failed_qpu(library):
    text = generate_memory(distance=3, rounds=3, noise=0.001)
    cut = CUT | {"network": {"qpu_count": 4, "data_qubits": 6}, "qpu": {"failure_rate": 0.3}}
    errors, correlated_errors, plain_errors = (
        tally_batch(simulate_batch(compile_text(text, cut, {"decoder": name}), 1500)).errors
        for name in (library, "matching-correlated", "matching")
    )
    assert errors < (correlated_errors + plain_errors) / 2 < plain_errors


def test_plugin_gets_the_heralds_as_detectors(tmp_path, monkeypatch):
    """The plug-in is PyMatching without correlations, so it gains nothing from them."""
    install_plugins(tmp_path, monkeypatch)
    plugin, plain = (
        simulate_batch(compile_text(MEMORY, CUT, EFFECTS["deadline"], {"decoder": name}), 10_000)
        for name in ("plugin:locating", "matching")
    )
    model = load_error_model(plugin.compiled.decoder_model)
    assert model.num_detectors == plugin.get_samples("detectors").shape[1]
    assert tally_batch(plugin).errors == pytest.approx(tally_batch(plain).errors, rel=0.2)


def test_heralds_are_neither_detection_events_nor_postselected():
    qpu = {"measurement_time": 0.1, "failure_rate": 4}
    batch = simulate_cut(FAILING_QUBITS, [0, 0, 1], 5000, qpu=qpu, postselected_detectors="all")
    tally, (detectors, heralds) = tally_batch(batch), np.hsplit(batch.get_samples("detectors"), 2)
    assert tally.qpu_detection_events == [detectors[:, :2].sum(), detectors[:, 2].sum()]
    assert tally.discards == detectors.any(axis=1).sum() < heralds.any(axis=1).sum()


@pytest.mark.parametrize("decoder", ["auto", "matching"])
def test_estimate_covers_erasure(decoder, tmp_path):
    text = generate_memory(distance=3, rounds=2, noise=0.001)
    compiled = compile_text(text, CUT, EFFECTS["erasure"], {"decoder": decoder})
    estimate, _ = finish_estimate(create_estimator(compiled, tmp_path), compiled.stream_key)
    errors = tally_batch(simulate_batch(compiled, 100_000)).errors
    low, high = compute_confidence_interval(errors, 100_000)
    assert estimate["state"] == "completed"
    assert low / 1.3 < estimate["logical_error_rate"] < high * 1.3


@pytest.mark.parametrize(("effect", "key"), [("deadline", "link.deadline"), ("failure", "rate")])
def test_estimate_of_correlated_effects_is_refused(effect, key, tmp_path):
    with pytest.raises(RefusalError, match=f"an estimate cannot cover .*{key}"):
        create_estimator(compile_text(MEMORY, CUT, EFFECTS[effect]), tmp_path)


FAILING_QPU = {"measurement_time": 0.1, "override": [{"qpus": [0], "failure_rate": 4}]}


@pytest.mark.parametrize(
    ("sections", "probability"),
    [
        ({"link": {"erasure_probability": 0.2}}, 0.2),
        ({"link": {"deadline": "20.5 ms"}}, 0.95**20),
        ({"qpu": FAILING_QPU}, -math.expm1(-0.4)),
    ],
)
def test_cluster_agrees_with_the_closed_form_and_stim(
    sections, probability, shared_cluster, tmp_path
):
    is_pair, shot_count = "link" in sections, 40_000
    (path := tmp_path / "circuit.stim").write_text(REMOTE_GATE if is_pair else FAILING_QUBITS)
    settings = {"circuit": path, "shots": shot_count, "batch_size": shot_count}
    settings["network"] = {"qpu_count": 2}
    settings["plan"] = {"partition": [0, 0, 1, 1][: 3 + is_pair], "remote_gate": "gate"}
    client = shared_cluster.client
    results = client.run(
        Sweep(merge_sections(IDEAL_NETWORK, INSTANT_OPERATIONS, settings, sections))
    )
    detectors, observables = (
        client.get_samples(results.sweep_id, 0, 0, kind=kind).unpack_bits().astype(bool)
        for kind in ("detectors", "observables")
    )
    text = (spell_erased_gate if is_pair else spell_failed_qubits)(probability)
    targets = np.hstack([detectors, observables]), sample_targets(text, shot_count)
    assert_same_rates(*map(append_pair_parities, targets))
    assert_rate(detectors[:, -1], probability)
    (result,) = results.configurations
    assert result["erased_pairs_per_shot"] == is_pair * detectors[:, -1].mean()
    assert result["plan"]["detector_count"] + result["plan"]["herald_count"] == detectors.shape[1]
