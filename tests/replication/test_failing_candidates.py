"""Hosts that pass polls and promises, but cannot use etcd, in the simulation."""

import pytest

from faults.simulation.etcd import EtcdService
from faults.simulation.host import SimulatedHost
from faults.simulation.scripts import _Stage
from qpunet.support.errors import UnavailableError


@pytest.mark.parametrize(("host_count", "faulty_count"), [(3, 1), (5, 1), (5, 2)])
def test_hosts_that_cannot_reach_etcd_leave_the_election_to_others(
    monkeypatch, host_count, faulty_count
):
    stage, can_reach = _Stage(host_count), EtcdService._can_reach
    faulty_names = set(stage.names[:faulty_count])

    def can_reach_member(service, source, name, cluster):
        is_blocked = source != name and faulty_names & {source, name}
        return not is_blocked and can_reach(service, source, name, cluster)

    def has_healthy_leader():
        leaders = (stage[i]._state_machine.election.leader for i in range(faulty_count, host_count))
        return any(leader and leader.term.is_established for leader in leaders)

    monkeypatch.setattr(EtcdService, "_can_reach", can_reach_member)
    stage._clients.schedule_requests(stage[0], 0.001)
    stage.wait(40 * faulty_count, has_healthy_leader)
    assert has_healthy_leader()
    stage.wait(200, lambda: not has_healthy_leader())
    assert has_healthy_leader()


def has_leader(stage):
    leaders = (host._state_machine.election.leader for host in stage.cluster.hosts.values())
    return any(leader and leader.term.is_established for leader in leaders)


@pytest.mark.parametrize(("host_count", "connected_count"), [(3, 3), (3, 2), (5, 5), (7, 7)])
def test_a_flapping_network_has_a_leader_in_each_connected_interval(host_count, connected_count):
    stage, outcomes = _Stage(host_count), []
    for _ in range(4 * host_count):
        stage.connect_groups(*([index] for index in range(host_count)))
        stage.wait(2.5)
        stage.connect_groups(range(connected_count))
        stage.wait(7)
        outcomes.append(has_leader(stage))
    assert outcomes == [True] * 4 * host_count


def flap_network(stage, cycle_count):
    """Return whether each connected interval ends with a leader."""
    outcomes = []
    for _ in range(cycle_count):
        stage.connect_groups(*([index] for index in range(len(stage.names))))
        stage.wait(2.5)
        stage.connect_groups(range(len(stage.names)))
        stage.wait(7)
        outcomes.append(has_leader(stage))
    return outcomes


@pytest.mark.parametrize("host_count", [3, 5])
def test_demoted_hosts_do_not_wait_for_a_host_that_cannot_call(host_count):
    stage = _Stage(host_count)
    host = stage[host_count - 1]

    def call_blocked_peer(call, finish):
        """Lose the host's own calls. It still answers those of the others."""
        if call.peer.name == host.name:
            SimulatedHost.call_peer(host, call, finish)
        else:
            stage.world.call_later(call.timeout_s, host, finish, UnavailableError("timeout"))

    vars(host)["call_peer"] = call_blocked_peer
    assert flap_network(stage, 4 * host_count) == [True] * 4 * host_count


@pytest.mark.parametrize(("host_count", "cycle_count"), [(3, 4), (5, 8)])
def test_a_faulty_host_yields_to_demoted_hosts(monkeypatch, host_count, cycle_count):
    """The flapping demotes every host but the last, which then cannot reach etcd."""
    stage, can_reach = _Stage(host_count), EtcdService._can_reach

    def can_reach_member(service, source, name, cluster):
        is_blocked = source != name and stage.names[-1] in (source, name)
        return not is_blocked and can_reach(service, source, name, cluster)

    flap_network(stage, cycle_count)
    monkeypatch.setattr(EtcdService, "_can_reach", can_reach_member)
    flap_network(stage, 1)
    stage.wait(33, lambda: has_leader(stage))
    assert has_leader(stage)
