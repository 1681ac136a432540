"""Runs a link program without its errors, and keeps every clock of every shot."""

import numpy as np

from qpunet.simulation.engine.attempt_log import AttemptLog
from qpunet.simulation.engine.error_samplers import ErrorSampler
from qpunet.simulation.engine.fault_format import AttemptFaults, LinkFaults
from qpunet.simulation.engine.requests import create_workspace
from qpunet.simulation.engine.timeline import simulate_shots
from qpunet.simulation.engine.timeline_format import LANE_COUNT, Timeline, create_totals
from qpunet.support.arrays import Array

_TRACE_SIZE = 1 << 18


class ClockSampler:
    """Simulates `LANE_COUNT` shots at a time of a timeline with a register for each clock.

    Args:
        faults: without sites.
        max_draw_count: the draws after which a swapped or purified request is abandoned.
        attempts: the sites for `attempt_sums`, and the two QPUs of each link.

    Attributes:
        clocks: ticks, shape (clock_count, LANE_COUNT), of the latest run.
        pair_errors: float32, shape (repeated requests, 3, LANE_COUNT): the probabilities of X, Z
            and Y at consumption in the latest run.
        late_masks: uint64, by request: the lanes in which its pair was late in the latest run.
        totals: the sums over all runs.
        sampler_row: the `SAMPLER` row with the sums of infidelities over all runs.
        attempt_sums: the probability of each attempt site's error, summed over all runs and lanes.
    """

    def __init__(
        self,
        timeline: Timeline,
        faults: LinkFaults,
        max_draw_count: int = 1 << 62,
        attempts: tuple[AttemptFaults, Array] | None = None,
    ) -> None:
        self._timeline, self._sampler = timeline, ErrorSampler(faults)
        self._log, self.attempt_sums = (
            AttemptLog(timeline, attempts[1] if attempts else None, keeps_pairs=True),
            np.zeros(0),
        )
        if attempts:
            sites = attempts[0]
            self.attempt_sums = np.zeros(len(sites.attempt_sites) + len(sites.stored_pairs))
            self._sampler.add_attempt_faults(sites, self.attempt_sums)
        rows = self._sampler.initial_row
        self._workspace = create_workspace(timeline, rows, max_draw_count, self._log.row)
        self.sampler_row, self.late_masks = rows[0], self._workspace.late_masks
        traced_lane_count = min(_TRACE_SIZE // (len(timeline.steps) + 1) + 1, LANE_COUNT)
        self.totals = create_totals(timeline, traced_lane_count)
        zero_address = timeline.parameters[0]["zero_address"]
        self.clocks = self._workspace.registers[zero_address:].reshape(-1, LANE_COUNT)
        self.pair_errors = self.totals.pair_errors

    def run(self, key: int, first_draws: Array | None = None) -> None:
        """Simulate the shots of the 63-bit `key`.

        Args:
            first_draws: shape (request_count, depth, LANE_COUNT): unit exponential samples, each
                below 46, for the attempts of each request's first `depth` elementary pairs. A
                direct request reads only the first. The last `count_outcome_rows` of them instead
                decide its purification rounds.
        """
        workspace = self._workspace
        if first_draws is not None:
            workspace = workspace._replace(first_draws=first_draws.astype(np.float32).ravel())
        sums = (*self.totals, workspace.samplers, workspace.pairs.sums)
        saved = [(array, array.copy()) for array in sums if len(self.attempt_sums)]
        while True:
            simulate_shots(self._timeline, workspace, (key, 0, LANE_COUNT), False, self.totals)
            if not self._log.grow_after_overflow():
                return
            for array, copy in saved:
                array[...] = copy
