"""The section "Dephasing during attempts": the Z errors of a shot that has run."""

import collections
import itertools
import math

from qpunet.simulation.circuit import model


def compute_dephasing(simulation, controller, protocols):
    """Return the probability of a Z error by (row of the distributed circuit, qubit).

    The error acts before the row. That of a stored pair acts after its `PAIR` row, on `b`.
    """
    network, log, end_times = simulation.network, controller.log, controller.list_row_end_times()
    operations, qpus = protocols.circuit.operations.tolist(), protocols.qubit_qpus.tolist()
    routes = {request.pair: request.route for request in simulation.requests}
    undelivered_pairs = controller.late_pairs - {x.pair for x in simulation.requests if x.is_direct}
    durations = {}
    for operation in simulation.graph.operations:
        for member in (operation, *itertools.chain(*operation.preparations)):
            durations |= dict.fromkeys(member.rows, member.duration)

    def compute_coherence(qpu, start_time, stop_time):
        count = log.count_attempts(qpu, start_time, stop_time)
        return (1 - 2 * network.attempt_dephasing[qpu]) ** count

    coherences, last_times = collections.defaultdict(lambda: 1.0), {}
    for row, time in sorted(end_times.items()):
        kind, _, _, flags, a, b, pair = operations[row]
        if kind == model.PAIR and pair not in undelivered_pairs:
            arrivals = [log.arrival_times[pair, hop] for hop in range(len(routes[pair]) - 1)]
            intervals = zip(routes[pair], [time, *arrivals], [*arrivals, time], strict=True)
            coherences[row + 1, b] *= math.prod(
                compute_coherence(qpu, *sorted(times)) for qpu, *times in intervals
            )
        for qubit in (a, b) if model.HAS_SECOND_QUBIT[kind] else (a,):
            is_empty = kind in (model.RESET, model.PAIR) or (kind, qubit) == (model.TRANSFER, b)
            if not is_empty and not flags & (model.FRESH_A if qubit == a else model.FRESH_B):
                start_time = last_times.get(qubit, time - durations[row])
                coherences[row, qubit] *= compute_coherence(qpus[qubit], start_time, time)
            last_times[qubit] = time
    return {key: (1 - coherence) / 2 for key, coherence in coherences.items()}
