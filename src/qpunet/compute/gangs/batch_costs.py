"""What a configuration's batches cost, and how many of them fill a machine."""

import math

from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.nodes.messages import ROLES, WORD_SHOTS, Role
from qpunet.simulation.engine.frame_format import BLOCK_SHOTS
from qpunet.support.leases.cpu_costs import update_cost_estimate

TILE_SHOTS = 4096
"""Equals `engine.streams.TILE_SHOTS`, whose module an agent does not import: it loads Numba."""

_INITIAL_RECORD_NS: dict[Role, float] = {"link": 2.0, "qpu": 0.5, "decoder": 10.0}
"""CPU time per shot and measurement record, until a measurement replaces it."""

_LONG_STEP_NS = 0.5e9
_MAX_BLOCK_NS = 2e9
"""Slower decoders share a block of records, at the cost of receiving and scanning all of it."""
_MIN_SLICE_NS, _MAX_REQUIRED_SLICE_NS = 20e6, 1e9
_MIN_SLICE_NS_PER_QPU = 4e6
"""A slice takes one frame per QPU, of about 100 us at its two ends when caches are cold. This keeps
that cost at a few percent."""

_TIMELINE_FRACTION = 0.9
"""The part of a lone batch's link time that the batches of a group share."""

_CONTROL_LATENCY_NS = 5e6
_QPU_WAIT_FACTOR = 3
_OVERSUBSCRIPTION = 3
_PIPELINE_DEPTH = 4
"""Batches in flight, as a multiple of what fills the cores. A group's stages end in bursts."""
_MAX_UNPREDICTED_BATCHES = 8


class BatchCostModel:
    """Running estimates for one program.

    Args:
        link_group_size: a guess of how many programs share its timelines.

    Attributes:
        shot_ns: CPU time per shot by role. For links it is the share in a group like the latest.
        measured_roles: the roles for which `shot_ns` is no longer a guess.
        has_blocked_node: whether a decoder node has been seen in a long step of the program.
        has_hung_node: whether such a step was so long that it overrules any measurement.
    """

    def __init__(self, program: BatchProgram, link_group_size: int = 1) -> None:
        record_count = max(sum(program.qpu_record_counts), 1)
        self.shot_ns = {role: _INITIAL_RECORD_NS[role] * record_count for role in ROLES}
        self._is_predicted = program.decoder_shot_s is not None
        if program.decoder_shot_s:
            self.shot_ns["decoder"] = 1e9 * program.decoder_shot_s
        self.measured_roles: set[Role] = set()
        self.has_blocked_node = self.has_hung_node = False
        required_ns = min(_MIN_SLICE_NS_PER_QPU * program.qpu_count, _MAX_REQUIRED_SLICE_NS)
        self.min_slice_ns = max(_MIN_SLICE_NS, required_ns)
        self._batch_size = program.batch_size
        self._link_group_size = 1
        self.shot_ns["link"] = self.estimate_link_shot_ns(link_group_size)
        self._link_group_size = link_group_size

    @property
    def may_have_long_steps(self) -> bool:
        """Whether the decoder is unmeasured, or takes long for even one shot."""
        is_unknown = self.has_hung_node or "decoder" not in self.measured_roles
        return is_unknown or self.shot_ns["decoder"] > _LONG_STEP_NS

    @property
    def has_long_steps(self) -> bool:
        """Whether the decoder is known to take long for even one shot."""
        is_known = self.has_blocked_node or "decoder" in self.measured_roles
        return is_known and self.may_have_long_steps

    def get_unit_shots(self, role: Role) -> int:
        """Return the size of the units in which link or decoder nodes divide a batch."""
        if role == "link":
            return TILE_SHOTS
        is_fast = role in self.measured_roles and self.shot_ns[role] * BLOCK_SHOTS <= _MAX_BLOCK_NS
        return BLOCK_SHOTS if is_fast else WORD_SHOTS

    def record_cpu_time(self, role: Role, cpu_ns: int, shot_count: int) -> None:
        estimate = self.shot_ns[role] if role in self.measured_roles else None
        self.shot_ns[role] = update_cost_estimate(estimate, max(cpu_ns, 1) / shot_count)
        self.measured_roles.add(role)

    def estimate_link_shot_ns(self, group_size: int) -> float:
        """Return the program's share of the link time of `group_size` batches with one timeline."""
        new_share, old_share = (
            1 - _TIMELINE_FRACTION * (1 - 1 / size) for size in (group_size, self._link_group_size)
        )
        return self.shot_ns["link"] * new_share / old_share

    def record_link_cpu_time(self, cpu_ns: int, shot_count: int, group_size: int) -> None:
        self.shot_ns["link"] = self.estimate_link_shot_ns(group_size)
        self._link_group_size = group_size
        self.record_cpu_time("link", cpu_ns, shot_count)

    def count_filling_qpu_nodes(self, core_count: int) -> int:
        """Return how many QPU nodes keep up with the other roles on `core_count` cores."""
        qpu_fraction = self.shot_ns["qpu"] / sum(self.shot_ns.values())
        return math.ceil(_OVERSUBSCRIPTION * core_count * qpu_fraction)

    def count_filling_batches(self, core_count: int, gang_size: int) -> int:
        """Return how many batches in flight keep `core_count` cores busy.

        By Little's law, one batch occupies its CPU time divided by its latency on an idle machine.
        """
        cpu_ns = {role: shot_ns * self._batch_size for role, shot_ns in self.shot_ns.items()}
        latency_ns = _CONTROL_LATENCY_NS + cpu_ns["qpu"] * min(_QPU_WAIT_FACTOR / gang_size, 1)
        group_sizes: dict[Role, int] = {"link": self._link_group_size, "decoder": 1}
        for role, group_size in group_sizes.items():
            unit_count = math.ceil(self._batch_size / self.get_unit_shots(role))
            work_ns = cpu_ns[role] * group_size
            latency_ns += work_ns / min(
                unit_count, core_count, max(work_ns // self.min_slice_ns, 1)
            )
        batch_count = _PIPELINE_DEPTH * core_count * latency_ns / sum(cpu_ns.values())
        max_count = _OVERSUBSCRIPTION * core_count
        if "decoder" not in self.measured_roles and not self._is_predicted:
            max_count = min(max_count, _MAX_UNPREDICTED_BATCHES)
        return min(math.ceil(batch_count), max_count)
