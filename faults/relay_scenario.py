"""Faults of the relays through which a cluster of 11 or more hosts reaches its leader."""

import itertools
import random
import time
from typing import NamedTuple

from faults.deployment import Deployment, Host
from faults.scenario_steps import (
    DIRECTIONS,
    Fault,
    Run,
    create_fault,
    disturb_nodes_in_background,
    save_disks,
)
from faults.workload import wait_until
from qpunet.control.replication.protocol.messages import HEARTBEAT_INTERVAL_S, RELAY_SYNC

_ROLES = ("relays", "members", "leader and relays")
_FAULT_KINDS = (
    *((direction, "partition") for direction in DIRECTIONS),
    ("kill", "host"),
    ("pause", "host"),
    ("wipe", "disk"),
    ("roll back", "disk"),
)


class _Topology(NamedTuple):
    """`members` are the other followers, in a random order, and `etcd_hosts` run etcd."""

    leader: Host
    relays: list[Host]
    members: list[Host]
    etcd_hosts: list[Host]

    def select_minority(self, role: str) -> list[Host]:
        """With etcd's quorum, a cut-off leader lacks nothing but its relays' acknowledgements."""
        etcd_first = sorted(self.members, key=lambda host: host not in self.etcd_hosts)
        hosts = {
            "relays": self.relays,
            "members": self.members,
            "leader and relays": [self.leader, *self.relays, *etcd_first],
        }[role]
        return hosts[: (len(self.relays) + len(self.members)) // 2]


def _wait_for_topology(deployment: Deployment, generator: random.Random) -> _Topology:
    """Return once the hosts have caught up, and a follower's metrics show that it is a relay."""
    topologies = []

    def poll_relays() -> bool:
        leader = deployment.find_leader()
        before = deployment.read_sent_bytes(RELAY_SYNC.name)
        time.sleep(2 * HEARTBEAT_INTERVAL_S)
        after = deployment.read_sent_bytes(RELAY_SYNC.name)
        followers = [host for host in deployment.hosts if host is not leader]
        generator.shuffle(followers)
        relays = [h for h in followers if h in before and after.get(h, 0) > before[h]]
        members = [host for host in followers if host not in relays]
        topologies.append(_Topology(leader, relays, members, deployment.list_etcd_hosts()))
        return bool(relays)

    deployment.wait_until_caught_up()
    deployment.wait_for_etcd_members()
    wait_until(poll_relays, "no host is a relay")
    return topologies[-1]


def _cut_relay_links(run: Run, topology: _Topology, role: str) -> Fault:
    """Cut one hop. The leader still reaches the members directly."""
    peers = [topology.leader] if role == "leader" else topology.members
    links = [*itertools.product(topology.select_minority("relays"), peers)]
    return run.injector.cut_links(f"cut relays from {role}", links + [(b, a) for a, b in links])


def disturb_relay_groups(run: Run) -> None:
    """Each fault hits each role while nodes fail. The others must serve before it is repaired."""
    generator = run.create_generator("relays")
    save_disks(run)
    with disturb_nodes_in_background(run):
        for (action, target), role in itertools.product(_FAULT_KINDS, _ROLES):
            hosts = _wait_for_topology(run.deployment, generator).select_minority(role)
            with create_fault(run, action, target, hosts):
                run.workload.wait_for_new_sweep()
        for role in ("leader", "members"):
            with _cut_relay_links(run, _wait_for_topology(run.deployment, generator), role):
                run.workload.wait_for_new_sweep()
