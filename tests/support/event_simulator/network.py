"""The hardware's times and errors as plain Python values."""

import itertools
import math
from typing import NamedTuple


def to_picoseconds(seconds):
    return round(seconds * 1e12) if seconds < math.inf else math.inf


class Hop(NamedTuple):
    """`errors` is a fresh pair's (i, x, y, z), and `parallel_count` the pairs attempted at once.

    `first_turn` is the position of the first hop with which this one shares an analyzer, or None.
    """

    qpus: tuple
    attempt_time: int
    errors: tuple
    round_count: int
    parallel_count: int
    deadline: float
    switch: int | None
    first_turn: int | None = None


class Network:
    """`tick` is the plan's clock resolution in picoseconds."""

    def __init__(self, hardware, tick):
        self._hardware, self.tick = hardware, tick
        qpu, link = hardware.qpu, hardware.link
        times = qpu.one_qubit_gate_time, qpu.two_qubit_gate_time, qpu.measurement_time
        self.operation_times = [0, *map(to_picoseconds, (*times, qpu.reset_time))]
        self.protocol_time = self.operation_times[2] + self.operation_times[3]
        self.tick_barrier = qpu.tick_barrier
        self.comm_qubits = hardware.comm_qubits.tolist()
        self.protocol_errors = hardware.qpu_table["protocol_error"].tolist()
        self.attempt_dephasing = hardware.qpu_table["attempt_dephasing"].tolist()
        self.exclusive_qpus = {
            qpu
            for qpu, round_counts in enumerate(hardware.purification_rounds.tolist())
            if self.attempt_dephasing[qpu] and any(round_counts)
        }
        self.max_parallel_attempts = link.max_parallel_attempts or math.inf
        self.cutoff = to_picoseconds(link.cutoff)
        self.memory_t1, self.memory_t2 = link.memory_t1 * 1e12, link.memory_t2 * 1e12
        self.min_pair_fidelity = hardware.min_pair_fidelity
        self.can_expire = self.cutoff < math.inf or self.min_pair_fidelity > 0
        switches = hardware.switch_table
        self.analyzer_counts = switches["analyzer_count"].tolist()
        self.reconfiguration_times = [
            *map(to_picoseconds, switches["reconfiguration_time"].tolist())
        ]

    def list_hops(self, route):
        """Return the hops of `route`, a list of QPUs from the source to the destination."""
        hops = []
        for qpus in itertools.pairwise(route):
            link = self._hardware.link_table[self._hardware.link_classes[qpus]]
            x, z, y = link["pair_errors"].tolist()
            round_count = int(self._hardware.purification_rounds[qpus])
            has_capacity = self.max_parallel_attempts >= (2 if len(route) == 2 else 4)
            parallel_count = 2 if round_count and has_capacity else 1
            attempt_time = to_picoseconds(float(link["attempt_time"]))
            errors = (1 - x - y - z, x, y, z)
            deadline, switch = (
                to_picoseconds(float(link["deadline"])),
                int(self._hardware.link_switches[qpus]),
            )
            switch = switch if switch >= 0 else None
            hops.append(
                Hop(qpus, attempt_time, errors, round_count, parallel_count, deadline, switch)
            )
        for switch, count in enumerate(self.analyzer_counts):
            members = [position for position, hop in enumerate(hops) if hop.switch == switch]
            if sum(hops[position].parallel_count for position in members) > count:
                first_turn = (
                    min(members, key=lambda position: position % 2)
                    if len(members) > count
                    else None
                )
                for position in members:
                    hops[position] = hops[position]._replace(
                        parallel_count=1, first_turn=first_turn
                    )
        return hops
