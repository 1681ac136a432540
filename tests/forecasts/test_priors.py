"""Forecasts on a cluster without measurements, against the compiler's own models."""

import json
import math

import pytest
import stim

from qpunet.control.forecasts.circuit_profiles import build_file_profile, build_generator_profile
from qpunet.control.forecasts.costs import CostModel, read_cost_inputs
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.models import build_decoder_model, get_decoder_name
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import GENERATOR_NAMES, Configuration
from qpunet.spec.decoder_options import DECODER_NAMES
from qpunet.spec.plans import ConfigurationKey
from tests.support.ledger_state import ledger  # noqa: F401
from tests.support.simulation import merge_sections

# ruff: noqa: F811

GENERATOR = "surface_code:rotated_memory_x"


def create_configuration(*layers):
    defaults = {
        "circuit": {"generator": GENERATOR, "distance": 5, "noise": 0.001},
        "network": {"qpu_count": 2},
        "plan": {"partition": "strips", "remote_gate": "gate", "objective": "ebits"},
    }
    return Configuration.model_validate(merge_sections(defaults, *layers))


def read_inputs(ledger, configuration):
    spec = ConfigurationSpec(configuration.model_dump_json(), 1000, None, None)
    return read_cost_inputs(ledger.state, ConfigurationKey("sweep", 0), spec, None)


@pytest.mark.parametrize("has_hyperedges", [False, True])
def test_auto_is_forecast_like_the_decoder_that_it_selects(ledger, has_hyperedges):
    generator, selected_decoder = (
        ("transversal_cnot_x", "bp-ensemble")
        if has_hyperedges
        else ("rotated_memory_x", "matching")
    )
    circuit = {"generator": f"surface_code:{generator}", "distance": 5, "rounds": 5, "noise": 0.002}

    def predict_shot_seconds(decoder):
        text = json.dumps({"circuit": circuit, "network": {"qpu_count": 4}, "decoder": decoder})
        spec = ConfigurationSpec(text, 1000, None, None)
        inputs = read_cost_inputs(ledger.state, ConfigurationKey("sweep", 0), spec, None)
        return CostModel().predict_shot_seconds(inputs)

    assert 0.2 < predict_shot_seconds("auto") / predict_shot_seconds(selected_decoder) < 5


@pytest.mark.parametrize("generator", GENERATOR_NAMES)
def test_each_generator_has_the_size_and_decoder_of_its_circuit(generator):
    distance = 7 if generator.startswith("color_code") else 6
    settings = {"generator": generator, "distance": distance, "rounds": 4, "noise": 0.001}
    profile, text = build_generator_profile(settings), generate_circuit_text(**settings)
    circuit = parse_circuit(text)
    model = build_decoder_model("auto", circuit, input_circuit=circuit)
    assert profile.auto_decoder == get_decoder_name(model)
    assert 0.5 < profile.size / stim.Circuit(text).num_detectors < 2


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"link": {"fidelity": 0.9}},
        {"link": {"erasure_probability": 0.05}},
        {"link": {"deadline": 0.05}},
        {"link": {"success_probability": 0.005}, "qpu": {"t2": 5}},
        {"qpu": {"failure_rate": 0.5}},
    ],
)
def test_the_hardware_sets_the_decoder_and_the_defects(ledger, settings):
    configuration = create_configuration(settings)
    inputs, compiled = (
        read_inputs(ledger, configuration),
        compile_configuration(configuration, None),
    )
    assert inputs.decoder == compiled.summary["decoder"]
    events = compiled.decoder_model["defect_count"][0]
    assert 1 / 3 < inputs.priors.defect_density * inputs.size / events < 3


@pytest.mark.parametrize(
    ("generator", "distance"),
    [
        (GENERATOR, 7),
        ("repetition_code:memory", 15),
        ("color_code:memory_z", 7),
        ("bicycle_code:memory_z", 6),
    ],
)
def test_a_files_text_gives_the_size_of_its_error_model(generator, distance):
    text = generate_circuit_text(generator, distance, distance, 0.001)
    errors = (x for x in stim.Circuit(text).detector_error_model().flattened() if x.type == "error")
    entry_count, profile = (
        sum(len(x.targets_copy()) for x in errors),
        build_file_profile(text.encode()),
    )
    assert 0.5 < profile.size * profile.entries_per_detector / entry_count < 2


@pytest.mark.parametrize("noise", [0, 1e-5, 0.003])
def test_a_files_noise_is_read_from_its_text(noise):
    text = generate_circuit_text(GENERATOR, 7, 20, noise)
    for variant in (text, text.lower().replace("\n", "\r\n"), str(stim.Circuit(text).flattened())):
        assert build_file_profile(variant.encode()).noise == pytest.approx(noise, rel=0.6)


@pytest.mark.parametrize(
    "text", [b"", b"}}}", b"X_ERROR(1e999) 0", b"X_ERROR(.) 0\n\xff", b"REPEAT 999999999 {\n" * 99]
)
def test_a_malformed_file_has_a_finite_profile(text):
    profile = build_file_profile(text)
    assert profile.size >= 1 and math.isfinite(profile.size * profile.noise)


@pytest.mark.parametrize("decoder", [*DECODER_NAMES, "plugin:any"])
@pytest.mark.parametrize(
    "settings",
    [
        {"circuit": {"noise": 0}, "network": {"qpu_count": 1}, "qpu": {"t2": "inf"}},
        {
            "circuit": {"distance": 100_000, "rounds": 10**12, "noise": 0.75},
            "network": {"qpu_count": 2, "comm_qubits": [0, 0]},
            "link": {"success_probability": 1e-12},
            "qpu": {"failure_rate": 1e12},
        },
    ],
)
def test_extreme_settings_have_a_finite_positive_cost(ledger, settings, decoder):
    inputs = read_inputs(ledger, create_configuration(settings, {"decoder": decoder}))
    cost = CostModel().predict_unplanned_cost(inputs, 1.0, 1, is_audited=True)
    assert all(0 < seconds < math.inf for seconds in cost)


def test_one_surprising_file_distorts_no_other(ledger):
    def read_file(sweep_id, distance):
        profile = build_file_profile(generate_circuit_text(GENERATOR, distance, 5, 0.001).encode())
        spec = ConfigurationSpec(json.dumps({"circuit": {}}), 1000, None, None)
        return read_cost_inputs(ledger.state, ConfigurationKey(sweep_id, 0), spec, profile)

    model, measured = CostModel(), read_file("first", 7)
    model.record_shots(ConfigurationKey("first", 0), measured, 30 * measured.prior_shot_seconds)
    for regression in model.regressions:
        regression.fit()
    same, other = (
        model.predict_shot_seconds(x) / x.prior_shot_seconds
        for x in (read_file("dry run", 7), read_file("dry run", 9))
    )
    assert other < 3 < same
