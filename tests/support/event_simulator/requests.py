"""What each request needs and holds. None of it depends on a shot's draws."""

import collections
import dataclasses
import math

from tests.support.event_simulator.operations import Operation, sum_durations


@dataclasses.dataclass(frozen=True, eq=False)
class Holding:
    """`count` communication qubits of `qpu`, which a request holds until `last_operation` ends.

    Attributes:
        last_rank: the latest index in the policy's order that `last_operation` depends on.
        can_borrow: whether the qubit is neither kept nor held for longer than `notice`.
    """

    rank: int
    qpu: int
    count: int
    last_operation: Operation
    last_rank: int
    can_borrow: bool


class Request:
    """The request with index `rank` in the policy's order.

    Attributes:
        ready_pairs: the pairs whose consumption fixes the time at which it is ready.
        preparation_time: how long its pair ages after the consumption.
        qubit_counts, attempt_counts: what it needs, by QPU. An infinite count is all slots.
        holdings: those of the source's half and the destination's half come first.
    """

    def __init__(self, rank, route, graph, network, policy):
        self.rank, self.pair, self.route = rank, policy.order[rank], route
        self.ends, self.hops = (route[0], route[-1]), network.list_hops(route)
        self.is_direct = len(self.hops) == 1 and self.hops[0].round_count == 0
        self.consumption = graph.half_operations[self.pair][0][0]
        first_operations = [x for half in graph.half_operations[self.pair] for x in half[1:2]]
        preparations = [x for operation in first_operations for x in operation.preparations]
        self.preparation_time = max(map(sum_durations, preparations), default=0)
        self.prerequisites = graph.list_prerequisites(self.pair)
        self.timer, self.prefetch_timer = (
            self.consumption.timer,
            policy.prefetch_timers.get(self.pair),
        )
        self.ready_pairs = set().union(*(operation.pairs for operation in self.prerequisites))
        if self.timer:
            self.ready_pairs |= {self.timer[0]} - {-1}
        earlier_pairs = set(policy.order[:rank])
        assert self.ready_pairs <= earlier_pairs, f"pair {self.pair} waits for a later request"
        assert not self.prefetch_timer or self.prefetch_timer[0] in {-1, *earlier_pairs}

        self.qubit_counts, attempt_counts = collections.Counter(), collections.Counter()
        for hop in self.hops:
            self.qubit_counts.update(dict.fromkeys(hop.qpus, hop.round_count + 1))
            attempt_counts.update(dict.fromkeys(hop.qpus, hop.parallel_count))
        limit = network.max_parallel_attempts
        self.attempt_counts = {qpu: min(count, limit) for qpu, count in attempt_counts.items()}
        self.exclusive_qpus = set() if self.is_direct else network.exclusive_qpus & set(route)
        self.attempt_counts |= dict.fromkeys(self.exclusive_qpus, math.inf)

        self.holdings = []
        for qpu, operations in zip(self.ends, graph.half_operations[self.pair], strict=True):
            last_rank = max(map(policy.order.index, operations[-1].pairs))
            can_borrow = self._compute_hold_time(operations) <= policy.notice
            self.holdings.append(Holding(rank, qpu, 1, operations[-1], last_rank, can_borrow))
        for qpu, count in (self.qubit_counts - collections.Counter(self.ends)).items():
            self.holdings.append(Holding(rank, qpu, count, self.consumption, rank, False))

    def _compute_hold_time(self, operations):
        """Return how long a qubit is held after the consumption, or inf if it is kept."""
        end_times = dict.fromkeys([self.consumption, *self.prerequisites], 0)
        for operation in operations[1:]:
            if operation.timer or any(p not in end_times for p, _ in operation.predecessors):
                return math.inf
            end_times[operation] = operation.compute_end(end_times, 0, {})
        return end_times[operations[-1]]
