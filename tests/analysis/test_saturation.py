"""One random observable among several saturates a point."""

import pytest

from qpunet import Sweep
from qpunet.analysis.rows import build_row
from qpunet.analysis.saturation import is_saturated
from tests.support.results import SURFACE_CODE, build_results


@pytest.mark.parametrize("metric", ["rate", "round_rate"])
@pytest.mark.parametrize(("counts", "expected"), [([4990, 30], True), ([3000, 3000], False)])
def test_point_is_saturated_if_any_observable_is_random(metric, counts, expected):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2})
    (result,) = build_results(sweep, [(5010,)]).configurations
    result["observable_errors"], result["plan"]["observable_count"] = counts, 2
    assert is_saturated(build_row(result), metric) == expected
