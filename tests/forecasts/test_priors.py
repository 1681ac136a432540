"""An open bug of forecasts on a cluster without measurements."""

import json

from qpunet.control.forecasts.costs import CostModel, read_cost_inputs
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.spec.plans import ConfigurationKey
from tests.support.known_issues import parametrize_trigger
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811


@parametrize_trigger("has_hyperedges", "the prior takes `auto` for `matching` on any surface code")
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
        inputs = read_cost_inputs(ledger.state, ConfigurationKey("sweep", 0), spec, 0.0)
        return CostModel().predict_shot_seconds(inputs)

    assert 0.2 < predict_shot_seconds("auto") / predict_shot_seconds(selected_decoder) < 5
