"""Whole estimates against closed forms and the simulator."""

import pytest

from benchmarks.exact_rates import build_repetition_codes
from qpunet.errors import RefusalError
from qpunet.estimation.runs import Estimator
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import IDEAL_NETWORK, compile_text

NETWORK = IDEAL_NETWORK | {"network": {"qpu_count": 3}}


@pytest.mark.parametrize(
    ("codes", "options"),
    [
        ([(31, 0.04)], {}),
        ([(4, 1e-7)], {}),
        ([(7, 1e-3)] * 6, {}),
        # The short code dominates the rate, and the long one at raised noise.
        ([(15, 0.002), (3, 1e-6)], {"has_one_observable": True}),
        ([(15, 0.002), (5, 1e-4)], {"has_one_observable": True, "is_ring": True}),
    ],
)
def test_estimate_matches_closed_form(codes, options, tmp_path):
    text, expected_rate = build_repetition_codes(*codes, **options)
    estimate, _ = finish_estimate(create_estimator(compile_text(text, NETWORK), tmp_path), 1)
    assert estimate["state"] == "completed"
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.1, abs=0)


def test_run_depends_only_on_key_and_index(tmp_path):
    compiled = compile_text(build_repetition_codes((5, 0.001))[0], NETWORK)
    estimator = create_estimator(compiled, tmp_path)
    runs = [estimator.execute_run(*arguments) for arguments in ((1, 0), (2, 0), (1, 1))]
    assert len(set(runs)) == 3
    assert Estimator(tmp_path).execute_run(1, 1) == runs[2]


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("X_ERROR(0.1) 0\nM 0", "no observable"),
        ("Z_ERROR(0.1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]", "no shot fails"),
    ],
)
def test_refusal_names_cause(text, reason, tmp_path):
    with pytest.raises(RefusalError, match=reason):
        create_estimator(compile_text(text, NETWORK), tmp_path)
