"""Gives the link nodes the attempts that have one timeline as one piece of work."""

import asyncio
from collections.abc import Callable, Hashable

from qpunet.compute.gangs.attempt import Attempt
from qpunet.compute.gangs.batch_costs import TILE_SHOTS
from qpunet.compute.gangs.node_blocking import choose_nodes
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.gangs.slices import assign_shots
from qpunet.compute.nodes.messages import RunLinks, ShotRange


class LinkDispatcher:
    """Groups the attempts that start in one iteration of the event loop.

    Those are the batches of one call of `NodePool.start_batches`, or the retries after one failure.
    """

    def __init__(self, list_link_nodes: Callable[[], list[NodeHandle]]) -> None:
        self._list_link_nodes = list_link_nodes
        self._groups: dict[Hashable, list[Attempt]] = {}

    def add_attempt(self, attempt: Attempt, sharing_key: Hashable) -> None:
        """Start the link tasks of `attempt` soon, together with those of equal `sharing_key`."""
        if sharing_key not in self._groups:
            asyncio.get_running_loop().call_soon(self._start_group, sharing_key)
        self._groups.setdefault(sharing_key, []).append(attempt)

    def _start_group(self, sharing_key: Hashable) -> None:
        attempts = [item for item in self._groups.pop(sharing_key) if not item.outcome.done()]
        nodes = self._list_link_nodes()
        if not (attempts and nodes):
            for attempt in attempts:
                attempt.fail("no link node is usable")
            return
        models = [attempt.cost_model for attempt in attempts]
        shot_ns = sum(model.estimate_link_shot_ns(len(attempts)) for model in models)
        members = [attempt.link_attempt for attempt in attempts]
        for node, (shots,) in assign_shots(
            choose_nodes(nodes, attempts[0].program_key, is_reserving=False),
            [ShotRange(0, members[0].header.shot_count)],
            unit_shots=TILE_SHOTS,
            shot_ns=shot_ns,
            min_share_ns=max(model.min_slice_ns for model in models),
        ):
            node.send(RunLinks(members, shots, shot_ns))
            for attempt in attempts:
                attempt.add_link_task(node, shot_ns * shots.shot_count, len(attempts))
