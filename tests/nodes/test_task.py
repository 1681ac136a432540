import mmap
from collections import Counter

import pytest

from qpunet.compute.nodes.messages import TaskHeader
from qpunet.compute.nodes.task import (
    STEP_NS,
    AmortizingStepSizer,
    FairQueue,
    LoadedPrograms,
    StepSizer,
    Task,
)


class EndlessTask(Task):
    def __init__(self, user, program_key, step_ns):
        super().__init__(TaskHeader(0, user, program_key, "", 0, 0, 0, 0), None)
        self.step_ns = step_ns

    def is_runnable(self):
        return True

    def run_step(self):
        pass


def measure_shares(queue, total_ns):
    cpu_ns = Counter()
    while cpu_ns.total() < total_ns:
        task = queue.get_next()
        queue.charge(task, task.step_ns)
        cpu_ns[task] += task.step_ns
    return {task: round(value / total_ns, 2) for task, value in cpu_ns.items()}


def test_users_share_equally_and_then_their_configurations():
    tasks = [
        EndlessTask(*arguments)
        for arguments in [("a", "x", 50), ("a", "x", 50), ("a", "y", 7), ("b", "z", 1)]
    ]
    queue = FairQueue()
    for task in tasks:
        queue.add(task)
    assert measure_shares(queue, 50_000) == {tasks[0]: 0.25, tasks[2]: 0.25, tasks[3]: 0.5}


def test_a_newcomer_has_no_credit_and_no_debt():
    first, second, newcomer = (EndlessTask(user, user, 10) for user in "abc")
    queue = FairQueue()
    queue.add(first)
    queue.add(second)
    measure_shares(queue, 100_000)
    queue.add(newcomer)
    assert measure_shares(queue, 300) == dict.fromkeys((first, second, newcomer), 0.33)


def run_steps(sizer, unit_ns, fixed_ns=0, start_ns=0):
    """Return the duration of a late step."""
    for index in range(20):
        duration_ns = fixed_ns + sizer.unit_count * unit_ns + (start_ns if index == 0 else 0)
        sizer.record_step(sizer.unit_count, duration_ns)
    return duration_ns


@pytest.mark.parametrize("sizer_type", [StepSizer, AmortizingStepSizer])
@pytest.mark.parametrize("unit_ns", [100, 1_000_000, 10 * STEP_NS])
@pytest.mark.parametrize("start_ns", [0, 100 * STEP_NS])
def test_steps_settle_at_their_target_duration(sizer_type, unit_ns, start_ns):
    assert run_steps(sizer_type(), unit_ns, start_ns=start_ns) == max(STEP_NS, unit_ns)


def test_steps_grow_until_a_fixed_cost_is_a_quarter():
    assert run_steps(AmortizingStepSizer(), 1000, 10**9) == pytest.approx(4e9, rel=0.01)


@pytest.mark.parametrize(
    ("unit_ns", "expected_unit_count"), [(1000, 50_000), (300_000, 512), (2_000_000, 100)]
)
def test_steps_lengthen_up_to_a_limit_to_reach_the_efficient_size(unit_ns, expected_unit_count):
    assert run_steps(AmortizingStepSizer(512), unit_ns) == expected_unit_count * unit_ns


@pytest.mark.parametrize(("size_mib", "expected_load_count"), [(1, 12), (30, 24), (200, 24)])
def test_loaded_programs_are_bounded_by_their_size(size_mib, expected_load_count):
    programs, loads = LoadedPrograms(100 << 20), []

    def load_program():
        loads.append(size_mib)
        return mmap.mmap(-1, size_mib << 20, access=mmap.ACCESS_COPY)

    for key in "abcdefghijkl" * 2:
        assert programs.get(key, load_program) is programs.get(key, load_program)
    assert len(loads) == expected_load_count
