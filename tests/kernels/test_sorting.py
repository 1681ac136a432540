import numpy as np
import pytest

from qpunet.simulation.kernels.sorting import argsort_with_ties


@pytest.mark.parametrize("size", [0, 1, 2, 1000])
@pytest.mark.parametrize("key_count", [1, 500, 10**9])
def test_argsort_with_ties_equals_lexsort(size, key_count):
    generator = np.random.default_rng(size)
    keys, tie_breakers = generator.integers(key_count, size=size), generator.integers(3, size=size)
    assert (
        argsort_with_ties(keys, tie_breakers).tolist() == np.lexsort((tie_breakers, keys)).tolist()
    )
