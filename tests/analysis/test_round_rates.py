"""The rate per round counts only the observables that can flip."""

import pytest

from qpunet import Sweep
from tests.support.results import build_results
from tests.support.simulation import IDEAL_NETWORK, compile_text


@pytest.mark.parametrize("index", [0, 1, 3])
def test_unused_observable_indices_do_not_lower_the_rate_per_round(index, tmp_path):
    text = f"REPEAT 10 {{\nX_ERROR(0.05) 0\n}}\nM 0\nOBSERVABLE_INCLUDE({index}) rec[-1]"
    (tmp_path / "a.stim").write_text(text)
    summary = compile_text(text, {"network": {"qpu_count": 1}}).summary
    counts = {key: value for key, value in summary.items() if key.endswith("observable_count")}
    rate = (1 - 0.9**10) / 2
    outcome = {"errors": round(rate * 10**6), "shots": 10**6, **counts}
    sweep = Sweep(
        circuit=tmp_path / "a.stim", rounds=10, network={"qpu_count": 2}, sweep={"seed": [0, 1]}
    )
    results = build_results(sweep, [outcome | {"estimated": rate}, outcome])
    for result in results.configurations:
        result["observable_errors"] = [0] * index + [result["errors"]]
    (pooled,) = results.merge().configurations
    for figures in (*results.configurations, results.configurations[0]["estimate"], pooled):
        assert figures["logical_error_rate_per_round"] == pytest.approx(0.05, rel=1e-4)


@pytest.mark.parametrize(
    ("operation", "expected"),
    [("MPAD 0", 1), ("Z_ERROR(0.1) 1\nM 1", 1), ("M(0.1) 1", 2), ("MX 1", 2)],
)
def test_only_observables_that_can_flip_are_counted(operation, expected):
    text = f"M(0.1) 0\nOBSERVABLE_INCLUDE(1) rec[-1]\n{operation}\nOBSERVABLE_INCLUDE(0) rec[-1]"
    options = {"network": {"qpu_count": 1}, "decoder": "none"}
    assert compile_text(text, IDEAL_NETWORK, options).summary["used_observable_count"] == expected
