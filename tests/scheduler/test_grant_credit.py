"""The leader's share of time for grants, on a simulated clock."""

from types import SimpleNamespace

import pytest

from qpunet.control.scheduler import grant_credit


@pytest.mark.parametrize(("other_fraction", "expected"), [(0, 0.8), (0.5, 0.3), (0.75, 0.2)])
def test_grants_get_the_time_that_other_work_leaves(monkeypatch, other_fraction, expected):
    clock = SimpleNamespace(now=0.0, cpu_s=0.0, other_s=0.0)
    clock.monotonic, clock.thread_time = lambda: clock.now, lambda: clock.cpu_s
    monkeypatch.setattr(grant_credit, "time", clock)
    credit = grant_credit.GrantCredit()
    while clock.now < 20:
        if credit.begin_slice():
            while credit.has_time():
                clock.now, clock.cpu_s = clock.now + 0.001, clock.cpu_s + 0.001
            credit.end_slice()
        other_s = other_fraction * clock.now - clock.other_s
        clock.now += max(other_s, 0.001)
        clock.cpu_s, clock.other_s = clock.cpu_s + other_s, clock.other_s + other_s
    assert (clock.cpu_s - clock.other_s) / clock.now == pytest.approx(expected, abs=0.06)
