"""Keeps one configuration's long steps from blocking the others.

A node cannot interrupt a step, and a plug-in decoder may take minutes to start or never return.
Such a node is healthy, but it is *blocked* for every other configuration.
"""

import contextlib
import logging
import math
import os
import signal
from collections.abc import Collection, Container, Sequence

import xxhash

from qpunet.compute.gangs.batch import get_batch_token
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.nodes.task_marker import get_program_tag, read_marker

_BLOCKED_TICKS, _HUNG_TICKS = 10, 75
_RESERVED_FRACTION = 1 / 8
_logger = logging.getLogger(__name__)


def _select_unblocked_nodes(nodes: Sequence[NodeHandle], program_key: str) -> list[NodeHandle]:
    """Return the nodes that are not in a long step of a program other than `program_key`."""
    tag = get_program_tag(program_key)
    return [node for node in nodes if node.long_step is None or node.long_step.program_tag == tag]


def choose_nodes(
    nodes: Sequence[NodeHandle], program_key: str, *, is_reserving: bool, is_slow: bool = False
) -> list[NodeHandle]:
    """Return the candidates for a program's tasks: never none, and unblocked if possible.

    With `is_reserving`, the reserved nodes are left to other programs while another node is
    unblocked. With `is_slow`, they are in any case.
    """
    reserved_nodes = _select_reserved_nodes(nodes) if is_reserving else []
    if is_slow:
        nodes = [node for node in nodes if node not in reserved_nodes]
    candidates = _select_unblocked_nodes(nodes, program_key) or list(nodes)
    return [node for node in candidates if node not in reserved_nodes] or candidates


def _select_reserved_nodes(nodes: Sequence[NodeHandle]) -> list[NodeHandle]:
    reserved_ids = _select_reserved_ids([node.address.id for node in nodes])
    return [node for node in nodes if node.address.id in reserved_ids]


def _select_reserved_ids(node_ids: Collection[str]) -> list[str]:
    """Return an eighth of `node_ids`, but not all. No coordinator or program has another."""
    count = min(math.ceil(_RESERVED_FRACTION * len(node_ids)), len(node_ids) - 1)
    return sorted(node_ids, key=lambda node_id: xxhash.xxh3_64_intdigest(node_id.encode()))[:count]


def vacate_reserved_nodes(decoder_nodes: Sequence[NodeHandle], node_ids: Collection[str]) -> None:
    """After `resolve_long_steps`, kill each reserved node that a slow program has blocked.

    Args:
        node_ids: also those of nodes that are restarting, which keep their reservation.
    """
    for node in decoder_nodes:
        if node.long_step and (attempt := node.attempts.get(node.long_step.attempt_id)):
            attempt.cost_model.has_blocked_node = True
            if (node.health.unanswered_ticks or 0) >= _HUNG_TICKS:
                attempt.cost_model.has_hung_node = True
            is_slow = attempt.cost_model.has_long_steps
            if is_slow and node.address.id in _select_reserved_ids(node_ids):
                kill_node(node, "is reserved for fast decoders")


def kill_node(node: NodeHandle, reason: str) -> None:
    """Kill a node of this machine. Its fork server starts another."""
    _logger.warning("killing node %s, which %s", node.address.id, reason)
    with contextlib.suppress(ProcessLookupError):
        os.kill(node.address.pid, signal.SIGKILL)


def resolve_long_steps(nodes: Sequence[NodeHandle], abandoned_tokens: Container[int]) -> None:
    """Run one tick for the usable nodes of one role on this machine.

    A node that is still in a step of an abandoned batch is killed, which frees its core. Attempts
    that wait behind another program's step may start again on other nodes.
    """
    for node in nodes:
        is_busy = (node.health.unanswered_ticks or 0) >= _BLOCKED_TICKS
        node.long_step = read_marker(node.address.pid, node.marker_location) if is_busy else None
    for node in nodes:
        if node.long_step is None:
            continue
        if get_batch_token(node.long_step.attempt_id) in abandoned_tokens:
            kill_node(node, "is busy with a cancelled batch")
            continue
        for attempt in list(node.attempts.values()):
            unblocked_nodes = _select_unblocked_nodes(nodes, attempt.program_key)
            if unblocked_nodes and node not in unblocked_nodes:
                attempt.handle_blocked_node(node)
