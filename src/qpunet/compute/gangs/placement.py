"""Placement of a configuration's QPUs on QPU nodes."""

import itertools
import time
from collections.abc import Sequence

from qpunet.compute.gangs.batch_program import BatchProgram, ProgramUnavailableError
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.nodes.messages import CloseGang, OpenGang, Request, encode_message

_IDLE_TIMEOUT_S = 20.0
"""Longer than the usual gap between a coordinator's batches of one member of a large family."""
_gang_ids = itertools.count()


class Gang:
    """QPU nodes that hold a program's QPUs, in blocks of consecutive indices.

    A gang serves many batches, so its nodes load their programs and connect to each other once.
    Link and decoder nodes join it for one attempt at a time.
    """

    def __init__(self, program: BatchProgram, nodes: list[NodeHandle]) -> None:
        self.id = next(_gang_ids)
        self.nodes = nodes
        self.attempt_count = 0
        self.last_use_s = time.monotonic()
        qpu_count = program.qpu_count
        placement = [nodes[qpu * len(nodes) // qpu_count] for qpu in range(qpu_count)]
        self.qpu_nodes = [node.address for node in placement]
        requests = {node: OpenGang(self.id, str(program.directory), [], {}, {}) for node in nodes}
        for qpu, node in enumerate(placement):
            request = requests[node]
            request.qpus.append(qpu)
            for peer in program.qpu_peers[qpu]:
                if placement[peer] is not node:
                    request.peer_nodes[peer] = self.qpu_nodes[peer]
            if not node.is_local:
                request.programs[qpu] = _read_qpu_program(program, qpu)
        for node, request in requests.items():
            node.send(request)

    @property
    def spans_machines(self) -> bool:
        return not all(node.is_local for node in self.nodes)

    def release(self) -> None:
        self.attempt_count -= 1
        self.last_use_s = time.monotonic()

    def broadcast(self, request: Request) -> None:
        payload = encode_message(request)
        for node in self.nodes:
            node.send_encoded(payload)


def _read_qpu_program(program: BatchProgram, qpu: int) -> bytearray:
    try:
        return bytearray((program.directory / f"qpu-{qpu}.bin").read_bytes())
    except OSError as error:
        raise ProgramUnavailableError(f"cannot read the program of QPU {qpu}: {error}") from error


class GangRegistry:
    """The open gangs of a coordinator. A small program gets several, so that it fills the cores."""

    def __init__(self) -> None:
        self._gangs: dict[BatchProgram, list[Gang]] = {}

    def acquire(self, program: BatchProgram, nodes: Sequence[NodeHandle], size: int) -> Gang:
        """Return the least busy gang of `size` out of `nodes`. The caller must release it."""
        usable_nodes = set(nodes)
        gangs = self._gangs.setdefault(program, [])
        candidates = [
            gang
            for gang in gangs
            if len(gang.nodes) == size and usable_nodes.issuperset(gang.nodes)
        ]
        gang = min(candidates, key=lambda candidate: candidate.attempt_count, default=None)
        if gang is None or (gang.attempt_count and (len(candidates) + 1) * size <= len(nodes)):
            free_nodes = usable_nodes.difference(*(candidate.nodes for candidate in candidates))
            gang = Gang(
                program, _choose_nodes([node for node in nodes if node in free_nodes], size)
            )
            gangs.append(gang)
        gang.attempt_count += 1
        return gang

    def close_idle_gangs(self) -> None:
        oldest_s = time.monotonic() - _IDLE_TIMEOUT_S
        for program, gangs in list(self._gangs.items()):
            for gang in list(gangs):
                if gang.attempt_count == 0 and gang.last_use_s < oldest_s:
                    gang.broadcast(CloseGang(gang.id))
                    gangs.remove(gang)
            if not gangs:
                del self._gangs[program]


def _choose_nodes(nodes: list[NodeHandle], size: int) -> list[NodeHandle]:
    """Prefer local nodes, then as few machines as possible, then idle nodes.

    The result keeps the order of `nodes`, so coordinators that choose the same nodes put a QPU on
    the same one, where its pages and its connections to its peers already exist.
    """
    chosen_nodes = set(sorted(nodes, key=_get_preference)[:size])
    return [node for node in nodes if node in chosen_nodes]


def _get_preference(node: NodeHandle) -> tuple[bool, str, int, float]:
    return not node.is_local, node.address.machine, len(node.attempts), node.rank
