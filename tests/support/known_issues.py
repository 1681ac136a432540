"""Marks for the tests of open bugs."""

import pytest


def parametrize_trigger(name, reason):
    """Run a test with the argument `name` False, and with True as an expected failure.

    The passing case shows that the test's own set-up is not what fails.
    """
    mark = pytest.mark.xfail(raises=AssertionError, reason=reason)
    cases = [pytest.param(False, id="control"), pytest.param(True, id="trigger", marks=mark)]
    return pytest.mark.parametrize(name, cases)
