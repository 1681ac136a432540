"""Configurations with one timeline get, together, exactly the bits that each gets alone."""

import itertools

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.lowering.sampling_files import lower_sampling_files
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.serialized_plans import serialize_plan
from qpunet.simulation.engine.links import LinkMember, LinkProgram, LinkRun
from qpunet.simulation.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.arrays import unpack_arrays
from tests.support.distributions import assert_rate
from tests.support.simulation import build_configuration, compile_text
from tests.support.timelines import compute_mean_decay, simulate_cut

BASE = {
    "network": {"qpu_count": 4, "topology": "ring"},
    "link": {"cutoff": "30 ms"},
    "plan": {"partition": "random", "remote_gate": "gate", "packing": "none"},
    "batch_size": 16384,
}
FAULT_LAYERS = [
    {"link": {"fidelity": 0.96}},
    {"link": {"pair_bias": [1, 1, 8]}},
    {"link": {"memory_t2": 0.5, "memory_t1": 0.7}},
    {"qpu": {"protocol_error": 0.003}},
    {"qpu": {"t2": 0.01}},
    {"qpu": {"t2": "inf"}, "link": {"memory_t2": "inf"}},
    {"decoder": "none"},
]


def get_memory_text(basis="x", noise=0.001):
    return generate_circuit_text(f"surface_code:rotated_memory_{basis}", 3, 3, noise)


def compile_variant(*layers, text=None, common=None):
    """Compile the plan of `BASE` and `common`, with prefetching, under further `layers`."""
    text, common = text or get_memory_text(), common or {}
    routing = compile_text(text, BASE, common).plan.routing
    configuration = build_configuration(text, BASE, common, *layers)
    plan = serialize_plan(routing, ScheduleOptions(prefetch_depth=None))
    return compile_configuration(configuration, text, serialized_plan=plan)


def create_member(compiled):
    link_file = lower_sampling_files(compiled.plan.evaluation).contents[0]
    program = LinkProgram(unpack_arrays(bytearray(link_file)))
    return LinkMember(program, derive_batch_key(compiled.stream_key, 7))


def test_members_get_their_own_bits_whoever_else_joins_leaves_or_overflows():
    variants = [compile_variant(layer) for layer in FAULT_LAYERS]
    variants += [
        compile_variant(text=get_memory_text(*case)) for case in [("z",), ("x", 0), ("x", 0.01)]
    ]
    assert len({compiled.timeline_digest for compiled in variants}) == 1
    members, shot_count = list(map(create_member, variants)), TILE_SHOTS + 300
    members[2].program.event_capacity = 1000
    run = LinkRun(members, TILE_SHOTS, shot_count)
    run.advance(3)
    run.remove_member(members.pop(0))
    while not run.is_finished:
        run.advance(5)
    assert members[1].program.event_capacity > 1000
    outputs = [member.take_output() for member in members]
    for member, output in zip(members, outputs, strict=True):
        expected = member.program.simulate(member.batch_key, TILE_SHOTS, shot_count)
        assert all(map(np.array_equal, output.events, expected.events))
        assert output.statistics == expected.statistics
    assert len({output.statistics.duration for output in outputs}) == 1
    assert outputs[0].statistics.pair_age > 0
    for first, second in itertools.combinations(outputs, 2):
        assert not np.array_equal(first.events[0], second.events[0])


@pytest.mark.parametrize(
    ("common", "layer"),
    [
        ({}, {"seed": 1}),
        ({}, {"batch_size": 8192}),
        ({}, {"link": {"success_probability": 0.051}}),
        ({}, {"link": {"cutoff": "31 ms"}}),
        *itertools.product(
            [
                {"link": {"purification_rounds": 1, "cutoff": 1}},
                {"budget": {"min_pair_fidelity": 0.85}},
            ],
            FAULT_LAYERS[:4],
        ),
    ],
)
def test_whatever_affects_the_times_separates_timelines(common, layer):
    variants = [compile_variant(extra, common=common) for extra in ({}, layer)]
    assert variants[0].timeline_digest != variants[1].timeline_digest
    with pytest.raises(ValueError, match="2 timeline keys"):
        LinkRun(list(map(create_member, variants)), 0, 64)


def test_fidelity_does_not_choose_between_equal_routes():
    common = {"network": {"qpu_count": 25, "topology": "grid"}, "link": {"cutoff": 1}}
    layers = [{"link": {"fidelity": fidelity}} for fidelity in np.linspace(0.95, 0.999, 8).tolist()]
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 5, 0.001)
    variants = [compile_variant(layer, text=text, common=common) for layer in layers]
    assert len({compiled.timeline_digest for compiled in variants}) == 1


@pytest.mark.parametrize("other_seed", [0, 1])
def test_two_configurations_are_correlated_through_their_waits_alone(other_seed):
    """Qubit 2 dephases during one pair's wait. Given that wait, its two flips are independent."""
    text, t2_values = "RX 2\nCX 0 1\nI[barrier] 0 2\nMX 2", (0.04, 0.041)
    first, second = (
        simulate_cut(text, [0, 1, 0], qpu={"t2": t2}, seed=seed).get_samples("measurements")[:, 0]
        for t2, seed in zip(t2_values, (0, other_seed), strict=True)
    )
    decays = [compute_mean_decay(0.05, t2) for t2 in t2_values]
    joint_decay = compute_mean_decay(0.05, 1 / sum(1 / t2 for t2 in t2_values))
    joint_decay = decays[0] * decays[1] if other_seed else joint_decay
    assert_rate(first & second, (1 - sum(decays) + joint_decay) / 4)
