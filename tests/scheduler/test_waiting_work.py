"""Machines that take turns each inspect all of the work that the others cannot run."""

from unittest.mock import Mock

import pytest

from qpunet.control.scheduler.placement import Placement
from qpunet.control.scheduler.searches import SearchTable
from qpunet.control.scheduler.work import WorkTraits
from qpunet.control.scheduler.work_queue import WorkQueue
from qpunet.spec.plans import ConfigurationKey


def create_machine(name, runnable_key):
    machine = Mock(families={}, core_count=1, serial_family=None, serves_others=lambda _: False)
    machine.can_run = lambda work, _: work.key == runnable_key
    machine.name = name
    return machine


@pytest.mark.parametrize(("sweep_count", "configuration_count"), [(64, 1), (1, 64)])
@pytest.mark.parametrize("runnable_index", range(1, 64, 8))
def test_the_only_suitable_machine_finds_its_work(sweep_count, configuration_count, runnable_index):
    queue = WorkQueue()
    for number in range(sweep_count):
        queue.add_sweep(str(number), "ada", number, has_priority=False)
        for index in range(configuration_count):
            queue.add_work(ConfigurationKey(str(number), index), 100, "sample", WorkTraits())
    placement = Placement(queue, SearchTable(), Mock())
    small = create_machine("small", None)
    large = create_machine("large", list(queue.works)[runnable_index])
    assert any(placement.choose_task(machine) for machine in [small, large] * 100)
