"""One try at a batch: a task for each node, until all have finished or one has failed."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Sequence

from qpunet.compute.gangs.batch import LOST_FRAME_REASON, Batch
from qpunet.compute.gangs.batch_costs import BatchCostModel
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.gangs.placement import Gang
from qpunet.compute.gangs.slices import assign_shots, count_units
from qpunet.compute.nodes import messages
from qpunet.compute.nodes.messages import Report, ShotRange
from qpunet.simulation.engine.frame_format import BLOCK_SHOTS
from qpunet.spec.batches import LinkStatistics
from qpunet.support.errors import UnavailableError

_IDLE_TIMEOUT_TICKS = 15
"""Ticks in which every node answers and none works on the attempt, after which a frame is lost."""

_QPU_PROBES_PER_TICK = 128
_MAX_QPU_PROBE_INTERVAL_TICKS = 6
"""Large gangs are probed less often, but twice within `_IDLE_TIMEOUT_TICKS`."""

_MAX_MOVE_COUNT = 3
_logger = logging.getLogger(__name__)


class Attempt:
    """Starts the tasks of one attempt, and collects their reports.

    Attributes:
        outcome: True once every task has finished, or False if another attempt is needed.
        has_timed_out: whether the attempt ended because its nodes waited for each other.
    """

    def __init__(self, batch: Batch, gang: Gang, cost_model: BatchCostModel) -> None:
        self.outcome: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.program_key = batch.program.key
        self.has_timed_out = False
        self.link_statistics = LinkStatistics()
        self._batch = batch
        self._gang = gang
        self.cost_model = cost_model
        self._header = batch.create_header()
        self.link_attempt = messages.LinkAttempt(self._header, gang.qpu_nodes)
        self._link_group_size = 1
        self._is_collecting = False
        self._assigned_ns: dict[NodeHandle, float] = {}  # By node with an unfinished task.
        self._decoder_shot_ns = cost_model.shot_ns["decoder"]
        self._costs: Counter[str] = Counter()
        self._tallied_shot_count = 0
        self._idle_ticks = 0
        self._link_nodes: list[NodeHandle] = []
        self._qpu_wait_ticks = 0
        self._qpu_probe_interval = min(
            math.ceil(len(gang.nodes) / _QPU_PROBES_PER_TICK), _MAX_QPU_PROBE_INTERVAL_TICKS
        )

    def collect_link_events(self) -> None:
        """Before `start`, let the QPU nodes receive the link events, which take little memory."""
        self._send_qpu_tasks(None)
        self._is_collecting = True

    def start(self, decoder_nodes: Sequence[NodeHandle]) -> None:
        """Start the decoder and QPU tasks. They wait for the link tasks of a `LinkDispatcher`."""
        header, gang = self._header, self._gang
        slices = []
        for node, ranges in self._assign_decoders(decoder_nodes):
            self._add_task(node, self._decoder_shot_ns * sum(part.shot_count for part in ranges))
            node.send(
                messages.RunDecoder(header, ranges, self._decoder_shot_ns, len(gang.qpu_nodes))
            )
            slices += [(node.address, shots) for shots in ranges]
        if self._is_collecting:
            self._is_collecting = False
            gang.broadcast(messages.StartQpus(header.attempt_id, slices))
        else:
            self._send_qpu_tasks(slices)

    def add_link_task(self, node: NodeHandle, group_cpu_ns: float, group_size: int) -> None:
        """Await a task on `node` that `group_size` attempts have asked for together."""
        self._link_nodes.append(node)
        self._link_group_size = group_size
        self._add_task(node, group_cpu_ns / group_size)

    def close(self) -> None:
        """Cancel the unfinished tasks. Later reports are ignored."""
        for node in list(self._assigned_ns):
            node.send(messages.CancelAttempt(self._header.attempt_id))
            node.has_cancelled_task = True
            self._remove_task(node)

    def check_progress(self) -> None:
        """Run one tick of the timeout that catches lost frames and cut connections."""
        if self._is_collecting:
            return
        link_nodes = (node for node in self._link_nodes if node in self._assigned_ns)
        is_waiting_for_qpus = not any(link_nodes) or self._idle_ticks > 1
        self._qpu_wait_ticks = self._qpu_wait_ticks + 1 if is_waiting_for_qpus else 0
        if any(node.health.unanswered_ticks for node in self._assigned_ns):
            return
        self._idle_ticks += 1
        if self._idle_ticks > _IDLE_TIMEOUT_TICKS << min(self._batch.timeout_count, 4):
            self.has_timed_out = True
            self._batch.timeout_count += 1
            if not self._gang.spans_machines:
                self._batch.add_lost_frame()
            self.fail(LOST_FRAME_REASON)

    def is_waiting_for(self, node: NodeHandle) -> bool:
        """Return whether to probe `node`. QPU nodes are many, and idle until the links are done."""
        is_due = self._qpu_wait_ticks > 0 and self._qpu_wait_ticks % self._qpu_probe_interval == 0
        return is_due or node.address.role != "qpu"

    def handle_activity(self) -> None:
        self._idle_ticks = 0

    def add_costs(self, costs: dict[str, int]) -> None:
        self._costs.update(costs)
        self._batch.costs.update(costs)

    def handle_node_failure(self, node: NodeHandle, cause: str) -> None:
        self.fail(f"node {node.address.id} {cause}")

    def handle_blocked_node(self, node: NodeHandle) -> None:
        """Give up the attempt, but not so often that programs with long steps starve each other."""
        if self._batch.move_count < _MAX_MOVE_COUNT:
            self._batch.move_count += 1
            self.fail(f"node {node.address.id} is in a long step of another configuration")

    def handle_report(self, node: NodeHandle, report: Report) -> None:
        self._idle_ticks = 0
        self.add_costs(report.costs)
        try:
            self._apply_result(node, report.result)
        except UnavailableError as error:
            self._finish_attempt(error)
        if report.is_final and node in self._assigned_ns:
            self._remove_task(node)
            if not self._assigned_ns:
                self._record_costs()
                self._finish_attempt(True)

    def _assign_decoders(
        self, nodes: Sequence[NodeHandle]
    ) -> list[tuple[NodeHandle, list[ShotRange]]]:
        model, ranges = self.cost_model, self._batch.untallied_shots
        is_measured, unit_shots = "decoder" in model.measured_roles, model.get_unit_shots("decoder")
        if not is_measured and 2 * count_units(ranges, BLOCK_SHOTS) >= len(nodes):
            unit_shots = BLOCK_SHOTS  # Shared blocks would multiply the records in memory.
        # Decoders differ in speed by five orders of magnitude, so an unmeasured one gets all nodes.
        min_share_ns = model.min_slice_ns if is_measured else None
        shot_ns = self._decoder_shot_ns
        return assign_shots(
            nodes, ranges, unit_shots=unit_shots, shot_ns=shot_ns, min_share_ns=min_share_ns
        )

    def _send_qpu_tasks(self, slices: list[tuple[messages.NodeAddress, ShotRange]] | None) -> None:
        for node in self._gang.nodes:
            self._add_task(node, 0.0)
        self._gang.broadcast(messages.RunQpus(self._header, self._gang.id, slices))

    def _add_task(self, node: NodeHandle, cpu_ns: float) -> None:
        node.add_attempt(self._header.attempt_id, self)
        self._assigned_ns[node] = cpu_ns
        node.assigned_ns += cpu_ns

    def _remove_task(self, node: NodeHandle) -> None:
        del node.attempts[self._header.attempt_id]
        node.assigned_ns -= self._assigned_ns.pop(node)

    def _apply_result(self, node: NodeHandle, result: messages.TaskResult) -> None:
        match result:
            case messages.LinkResult():
                self.link_statistics = self.link_statistics.merge(result.statistics)
            case messages.QpuResult():
                self._batch.add_qpu_records(result.records)
            case messages.DecoderResult():
                self._batch.add_tally(result)
                self._tallied_shot_count += result.shots.shot_count
                finished_ns = result.shots.shot_count * self._decoder_shot_ns
                self._assigned_ns[node] -= finished_ns
                node.assigned_ns -= finished_ns
            case messages.TaskFailure(is_local=True):
                raise UnavailableError(result.description)
            case messages.TaskFailure():
                self._batch.add_fault(self._header.attempt_id, result.description)
                self.fail(result.description)

    def _record_costs(self) -> None:
        shot_count, model = self._header.shot_count, self.cost_model
        model.record_link_cpu_time(self._costs["link_cpu_ns"], shot_count, self._link_group_size)
        model.record_cpu_time("qpu", self._costs["qpu_cpu_ns"], shot_count)
        if self._tallied_shot_count:
            model.record_cpu_time(
                "decoder", self._costs["decoder_cpu_ns"], self._tallied_shot_count
            )

    def fail(self, cause: str) -> None:
        """End the attempt, so that the batch starts another one."""
        _logger.info("retrying batch %d because %s", self._header.batch_index, cause)
        self._finish_attempt(False)

    def _finish_attempt(self, outcome: bool | Exception) -> None:
        self.close()
        if self.outcome.done():
            return
        if isinstance(outcome, Exception):
            self.outcome.set_exception(outcome)
        else:
            self.outcome.set_result(outcome)
