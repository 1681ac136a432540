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
        self._analyzer_uses = collections.defaultdict(list)
        self._rounds = []
        self._changes = collections.defaultdict(collections.Counter)
        self.attempt_ends, self.arrival_times = collections.defaultdict(list), {}

    def complete_attempts(self, hop, count, end_time):
        for qpu in hop.qpus:
            self.attempt_ends[qpu] += [end_time] * count

    def count_attempts(self, qpu, start_time, stop_time):
        return sum(start_time < end <= stop_time for end in self.attempt_ends[qpu])

    def record_round(self, hop, storage_time, end_time, attempt_counts):
        """Note the attempts at each end of `hop` that a round of purification accounted for."""
        for qpu, count in zip(hop.qpus, attempt_counts, strict=True):
            self._rounds.append((qpu, storage_time, end_time, count))

    def count(self, event, has_occurred=True):
        if has_occurred:
            self.event_counts[event] += 1

    def _record_interval(self, key, count, start_time, end_time):
        if start_time < end_time:
            self._changes[key][start_time] += count
            self._changes[key][end_time] -= count

    def record_attempts(self, hop, count, start_time, end_time, analyzers):
        for qpu in hop.qpus:
            self._record_interval(("max_parallel_attempts", qpu), count, start_time, end_time)
        if hop.switch is not None:
            self._record_interval(("analyzer_count", hop.switch), count, start_time, end_time)
        for analyzer in analyzers[:count]:
            self._analyzer_uses[analyzer].append((start_time, end_time, sorted(hop.qpus)))

    def record_qubits(self, qpu, count, start_time, end_time):
        self._record_interval(("comm_qubits", qpu), count, start_time, end_time)

    def record_prefetch(self, qpu, start_time, ready_time):
        self._record_interval(("prefetch_depth", qpu), 1, start_time, ready_time)

    def check_limits(self, network, prefetch_depth):
        limits = {
            "max_parallel_attempts": lambda qpu: network.max_parallel_attempts,
            "comm_qubits": network.comm_qubits.__getitem__,
            "prefetch_depth": lambda qpu: prefetch_depth,
            "analyzer_count": network.analyzer_counts.__getitem__,
        }
        for (name, index), changes in self._changes.items():
            count, limit = 0, limits[name](index)
            for time, change in sorted(changes.items()):
                count += change
                assert count <= limit, f"{index} uses {count} at {time} ps, but {name} = {limit}"
        for qpu, start_time, end_time, count in self._rounds:
            is_exact = self.count_attempts(qpu, start_time, end_time) == count
            assert is_exact or not network.attempt_dephasing[qpu], (
                f"a round of {qpu} missed attempts"
            )
        for analyzer, uses in self._analyzer_uses.items():
            free_time, link = 0, None
            for start_time, end_time, qpus in sorted(uses):
                free_time += network.reconfiguration_times[analyzer.switch] * (qpus != link)
                assert start_time >= free_time, f"link {qpus} has no analyzer at {start_time} ps"
                free_time, link = end_time, qpus
