from collections import Counter

import pytest

from qpunet.compute.nodes.core_arbiter import CoreArbiter

STEP_NS = 10_000_000
BACKGROUND_SLOTS = range(1, 7)


class Host:
    """An arbiter of four cores on a simulated clock."""

    def __init__(self, directory):
        self.now_ns = 1
        with (directory / "arbiter").open("w+b") as file:
            self.arbiter = CoreArbiter(file.fileno(), 7, 4, self.read_clock)

    def read_clock(self):
        self.now_ns += 1
        return self.now_ns

    def measure_shares(self, step_count, priority_thread_count=0):
        """Return the fraction of the steps in which each background slot runs."""
        counts = Counter()
        for _ in range(step_count):
            self.now_ns += STEP_NS
            if priority_thread_count:
                self.arbiter.claim_priority(0, priority_thread_count)
            counts.update(filter(self.arbiter.request_turn, BACKGROUND_SLOTS))
        return [counts[slot] / step_count for slot in BACKGROUND_SLOTS]


@pytest.mark.parametrize(("thread_count", "expected_share"), [(0, 1), (1, 3 / 6), (3, 1 / 6)])
def test_background_processes_share_the_remaining_cores(tmp_path, thread_count, expected_share):
    shares = Host(tmp_path).measure_shares(2000, thread_count)
    assert shares == pytest.approx([expected_share] * 6, rel=0.1)


def test_background_processes_progress_while_priority_work_has_all_cores(tmp_path):
    assert all(0.02 < share < 0.04 for share in Host(tmp_path).measure_shares(2000, 4))


def test_a_claim_ends_on_release_or_expires(tmp_path):
    host = Host(tmp_path)
    host.arbiter.claim_priority(0, 4)
    assert not any(host.measure_shares(99))
    assert sum(host.measure_shares(10)) > 3.5
    host.arbiter.claim_priority(0, 4)
    assert not any(host.measure_shares(1))
    host.arbiter.release(0)
    assert sum(host.measure_shares(1)) == 4


def test_long_priority_work_runs_by_deadline_and_leaves_a_third_of_the_cores(tmp_path):
    arbiter, deadlines_ns = Host(tmp_path).arbiter, {1: 40, 2: 10, 3: 30, 4: 20}

    def list_running_slots():
        for _ in range(2):  # A later deadline yields in the round after an earlier one's claim.
            slots = [
                slot for slot, ns in deadlines_ns.items() if arbiter.request_priority(slot, 1, ns)
            ]
        return slots

    assert list_running_slots() == [2, 3, 4]
    assert [arbiter.request_turn(slot) for slot in (5, 6)] == [True, False]
    arbiter.claim_priority(0, 2)
    assert list_running_slots() == [2]
