"""The cluster's speed, as the forecasts assume it."""

from types import SimpleNamespace

import pytest

from qpunet.control.scheduler.capacity import CapacityEstimate


@pytest.mark.parametrize("used_core_count", [0.5, 2, 3.5])
def test_capacity_is_the_measured_cpu_rate_and_survives_idle_time(used_core_count):
    capacity, machine = CapacityEstimate(), SimpleNamespace(core_count=2, runner_count=1, load=1)
    for second in range(600):
        machine.load = int(second < 300)
        capacity.record_period([machine], used_core_count * machine.load, second)
    assert capacity.effective_core_count == pytest.approx(used_core_count, rel=0.15)


@pytest.mark.parametrize(("earlier_count", "later_count"), [(2, 0.5), (0.5, 2)])
def test_an_earlier_speed_stops_distorting_the_capacity(earlier_count, later_count):
    capacity, machine = CapacityEstimate(), SimpleNamespace(core_count=2, runner_count=1, load=1)
    for second in range(3600 + 240):
        capacity.record_period([machine], earlier_count if second < 3600 else later_count, second)
    assert capacity.effective_core_count == pytest.approx(later_count, rel=0.2)
