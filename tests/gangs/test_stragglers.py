import pytest

from qpunet.compute.gangs.stragglers import (
    SPIN_NS,
    TICK_S,
    NodeHealth,
    NodeUsage,
    ProcessSample,
    find_slow_nodes,
)

TICK_NS = int(TICK_S * 1e9)
TICKS_IN_3_S = int(3 / TICK_S)


def simulate_ticks(usages, overload=1):
    """Return nodes that have answered every probe. A usage is (busy, CPU, queued) fractions."""
    nodes = [NodeHealth() for _ in usages]
    for tick in range(1, TICKS_IN_3_S):
        now_ns = tick * TICK_NS
        for node, fractions in zip(nodes, usages, strict=True):
            if node.state == "running":
                node.start_probe(now_ns, is_awaited=True)
                node.record_status(NodeUsage(now_ns, *(int(part * now_ns) for part in fractions)))
        find_slow_nodes(nodes, overload)
    return nodes


@pytest.mark.parametrize(
    ("usages", "expected_slow"),
    [
        pytest.param([(1, 0.1, 0), (1, 1, 0), (1, 0.9, 0.1)], [0], id="stopped"),
        pytest.param([(0.1, 0.09, 0), (1, 0.1, 0)], [1], id="idle-peer"),
        pytest.param([(1, 0.03, 0.07), (1, 0.3, 0.7), (1, 0.2, 0.8)], [0], id="stopped-overload"),
        pytest.param([(1, 0.05, 0.95), (1, 0.8, 0.2), (1, 0.7, 0.3)], [0], id="starved"),
        pytest.param([(1, 0.02, 0.98), (1, 0.1, 0.9), (1, 0.08, 0.92)], [], id="overload"),
        pytest.param([(1, 0.2, 0.8), (1, 1, 0), (1, 1, 0)], [], id="uneven-overload"),
        pytest.param([(0.02, 0.001, 0), (1, 1, 0), (1, 1, 0)], [], id="nearly-idle"),
        pytest.param([(1, 0.01, 0)], [], id="only-node"),
    ],
)
def test_only_a_node_far_behind_its_peers_is_slow(usages, expected_slow):
    nodes = simulate_ticks(usages)
    assert [index for index, node in enumerate(nodes) if node.state == "slow"] == expected_slow


@pytest.mark.parametrize(
    ("get_sample", "expected"),
    [
        (lambda tick: ProcessSample(5, is_runnable=False, is_stopped=True), "stalled"),
        (lambda tick: ProcessSample(5, is_runnable=False, is_stopped=False), "stalled"),
        (lambda tick: None, "stalled"),
        (lambda tick: ProcessSample(tick * TICK_NS, is_runnable=True, is_stopped=False), "running"),
        (lambda tick: ProcessSample(tick, is_runnable=False, is_stopped=False), "running"),
    ],
    ids=["stopped", "frozen", "remote", "long-step", "sleeping-decoder"],
)
def test_unanswered_probe_is_a_stall_only_without_cpu_use(get_sample, expected):
    node = NodeHealth()
    node.start_probe(0, is_awaited=True)
    for tick in range(1, TICKS_IN_3_S):
        node.record_unanswered_probe(tick * TICK_NS, get_sample(tick))
    assert node.state == expected
    node.record_status(NodeUsage(TICKS_IN_3_S * TICK_NS, 0, 0, 0))
    assert node.state == "running"


@pytest.mark.parametrize(("slowdown", "expected"), [(10, "slow"), (1.2, "running")])
def test_a_slow_node_returns_only_after_a_fast_test(slowdown, expected):
    nodes = simulate_ticks([(1, 0.1, 0), (1, 1, 0), (1, 1, 0)])
    now_ns = 10**10
    spins_ns = (nodes[0].start_probe(now_ns, is_awaited=False) for _ in range(100))
    assert SPIN_NS in spins_ns
    nodes[0].record_status(NodeUsage(now_ns + int(slowdown * SPIN_NS), 0, 0, 0))
    find_slow_nodes(nodes)
    assert nodes[0].state == expected


def test_machine_load_excuses_time_in_the_run_queue_but_not_stopped_time():
    nodes = simulate_ticks([(1, 0.05, 0.95), (1, 0.05, 0.05), *[(1, 1, 0)] * 3], overload=6)
    assert [node.state for node in nodes[:2]] == ["running", "slow"]
