"""An argument of the wrong type gets an error that names it."""

import pytest

from qpunet import InvalidInputError, Sweep
from tests.support.results import SURFACE_CODE, build_results

SETTINGS = {"circuit": SURFACE_CODE, "network.qpu_count": 2}


@pytest.mark.parametrize("key", ["decoder", "plan.packing"])
def test_none_is_not_the_choice_none(key):
    with pytest.raises(InvalidInputError, match=f"{key}.*omit the key"):
        Sweep(SETTINGS | {key: None})


def test_merge_refuses_a_list():
    results = build_results(Sweep(SETTINGS), [(1,)])
    with pytest.raises(InvalidInputError, match="merge got a list"):
        results.merge([results])
