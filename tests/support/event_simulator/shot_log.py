"""What physically happened in a shot, and checks of it that know nothing of the policy's rules."""

import collections


class ShotLog:
    """Intervals of use by QPU, and counts of events.

    Attributes:
        is_marginal: a comparison of probabilities was within the engine's rounding error.
        attempt_ends: by QPU, when each of its completed attempts ended.
        arrival_times: by pair and hop, when that hop last made its pair.
    """

    def __init__(self):
        self.event_counts, self.is_marginal = collections.Counter(), False
        self._changes = collections.defaultdict(collections.Counter)
        self.attempt_ends, self.arrival_times = collections.defaultdict(list), {}

    def complete_attempts(self, hop, count, end_time):
        for qpu in hop.qpus:
            self.attempt_ends[qpu] += [end_time] * count

    def count(self, event, has_occurred=True):
        if has_occurred:
            self.event_counts[event] += 1

    def _record_interval(self, key, count, start_time, end_time):
        if start_time < end_time:
            self._changes[key][start_time] += count
            self._changes[key][end_time] -= count

    def record_attempts(self, qpu, count, start_time, end_time):
        self._record_interval(("max_parallel_attempts", qpu), count, start_time, end_time)

    def record_qubits(self, qpu, count, start_time, end_time):
        self._record_interval(("comm_qubits", qpu), count, start_time, end_time)

    def record_prefetch(self, qpu, start_time, ready_time):
        self._record_interval(("prefetch_depth", qpu), 1, start_time, ready_time)

    def check_limits(self, network, prefetch_depth):
        for (name, qpu), changes in self._changes.items():
            count, limit = 0, {
                "max_parallel_attempts": network.max_parallel_attempts,
                "comm_qubits": network.comm_qubits[qpu],
                "prefetch_depth": prefetch_depth,
            }[name]  # fmt: skip
            for time, change in sorted(changes.items()):
                count += change
                assert count <= limit, f"QPU {qpu} uses {count} at {time} ps, but {name} = {limit}"
