"""Hosts that pass polls and promises, but cannot use etcd, in the simulation."""

import pytest

from faults.simulation.etcd import EtcdService
from faults.simulation.scripts import _Stage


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
