"""A limit on an executor's threads is a local cause."""

from types import SimpleNamespace

import pytest

from qpunet.compute.worker.lease_runner import LeaseRunner
from qpunet.spec.plans import ConfigurationKey


@pytest.mark.parametrize(
    ("message", "expected_cause"), [("can't start new thread", "transient"), ("defect", "failed")]
)
def test_failure_to_start_a_thread_returns_the_lease(message, expected_cause):
    runner = SimpleNamespace(lease=SimpleNamespace(lease_id=1, phase="sample"))
    report = LeaseRunner._describe_failure(runner, ConfigurationKey("a", 0), RuntimeError(message))
    assert report.cause == expected_cause
