"""The deadlines of the scenarios, on a simulated clock."""

from types import SimpleNamespace

import pytest

from faults import liveness, workload
from faults.liveness import LIVENESS_TIMEOUT_S, LivenessError


@pytest.fixture
def clock(monkeypatch):
    """Each `sleep` takes one second, and then calls `handle_tick`."""

    def advance_clock(_):
        clock.now_s += 1
        clock.handle_tick()

    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s, sleep=advance_clock)
    for module in (liveness, workload):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(liveness, "BUSY_CLOCK", liveness.BusyClock())
    return clock


def wait_for_sweeps(clock, *step_functions, idle_fraction=0):
    """Each function gives a sweep's step count at a time. A sweep ends after 40 steps."""
    clients = workload.Workload(None, None, seed=0, has_sharing=False)
    clients._sweeps += [
        workload._Sweep(f"sweep-{i}", [], "", 0) for i in range(len(step_functions))
    ]

    def update_sweeps():
        liveness.BUSY_CLOCK.idle_s += idle_fraction
        for sweep, get_step_count in zip(clients._sweeps, step_functions, strict=True):
            sweep.step_count = get_step_count(clock.now_s)
            sweep.is_finished = sweep.step_count >= 40

    clock.handle_tick = update_sweeps
    clients.wait_for_open_sweeps()


def test_slow_sweeps_end_in_single_steps_or_in_windows(clock):
    wait_for_sweeps(clock, lambda time_s: time_s // 10, lambda time_s: time_s // 80 * 8)
    assert clock.now_s == 400


@pytest.mark.parametrize(
    ("get_step_count", "expected_time_s"),
    [
        (lambda _: 0, LIVENESS_TIMEOUT_S),
        (lambda time_s: min(time_s, 39), 39 + LIVENESS_TIMEOUT_S),
        (lambda time_s: time_s % 2, 1 + LIVENESS_TIMEOUT_S),
        (lambda time_s: time_s // 30, 170),
    ],
    ids=["never starts", "stops", "alternates", "advances only after lease timeouts"],
)
def test_stalled_sweep_times_out_while_another_advances(clock, get_step_count, expected_time_s):
    with pytest.raises(LivenessError, match="sweep-1 does not end"):
        wait_for_sweeps(clock, lambda time_s: time_s // 10, get_step_count)
    assert clock.now_s == expected_time_s + 1


def test_steps_do_not_excuse_a_cluster_that_idles(clock):
    with pytest.raises(LivenessError, match="sweep-0 does not end"):
        wait_for_sweeps(clock, lambda time_s: time_s // 10, idle_fraction=0.75)
    assert clock.now_s == LIVENESS_TIMEOUT_S / 0.75 + 1


def test_endless_progress_times_out(clock):
    clock.handle_tick = lambda: None
    with pytest.raises(LivenessError):
        liveness.wait_until(lambda: clock.now_s > 10_000, "livelock", 1, clock.monotonic)
    assert clock.now_s == liveness.MAX_WAIT_S + 1


@pytest.mark.parametrize(("estimate", "expected"), [(None, 0), ({"run_count": 3}, 3)])
def test_only_the_runs_of_estimates_are_steps(estimate, expected):
    row = {"state": "running", "counts": {"committed_batches": 12}, "estimate": estimate}
    call = SimpleNamespace(is_successful=True, status=200, reply=[row])
    clients = workload.Workload(None, None, seed=0, has_sharing=False)
    sweep = workload._Sweep("sweep", [], "", 0)
    clients._read_sweep(SimpleNamespace(call=lambda *_: call), "", "results", sweep)
    assert sweep.get_step_count() == expected


def test_earlier_sweeps_extend_the_wait_for_a_new_one_only_until_its_submission(clock):
    history = SimpleNamespace(get_time=clock.monotonic)
    clients = workload.Workload(None, history, seed=0, has_sharing=False)
    clients._sweeps.append(earlier := workload._Sweep("earlier", [], "", 0))

    def add_sweep_without_batches():
        earlier.step_count = clock.now_s
        if clock.now_s > 50:
            clients._sweeps.append(workload._Sweep("later", [], "", clock.now_s, step_count=1))

    clock.handle_tick = add_sweep_without_batches
    with pytest.raises(LivenessError, match="no new sweep"):
        clients.wait_for_new_sweep()
    assert clock.now_s == 50 + LIVENESS_TIMEOUT_S + 1
