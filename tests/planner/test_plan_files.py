"""Plan files: saved plans replay exactly, and hand-written ones run correctly or are refused."""

import copy
import json
import random

import numpy as np
import pytest

from qpunet import Sweep
from qpunet.simulation.circuit.codes import build_surface_code, generate_transversal_circuit
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.distributions import assert_same_support, sample_measurements
from tests.support.random_circuits import generate_random_circuit, generate_reuse_circuit
from tests.support.simulation import (
    IDEAL_NETWORK,
    compile_plan_file,
    compile_text,
    simulate_batch,
)

ACTION_NAMES = ["copy", "close", "move", "store", "release", "place", "promote"]
PLANS = [
    {"effort": 0.1},
    {"effort": 0.1, "remote_gate": "state", "partition": "graph"},
    {"remote_gate": "gate", "packing": "full", "partition": "graph"},
    {"effort": 0.1, "objective": "ebits"},
]
CIRCUIT = "H 0\nCX 0 2 0 4\nMX 0\nR 0\nCX 0 2\nM 0 2 4"
NETWORK = {"qpu_count": 2, "data_qubits": 3, "comm_qubits": 2}


def compile_small_plan(plan, **sections):
    plan = plan if isinstance(plan, str) else {"placement": {"0": 0, "2": 1, "4": 1}} | plan
    return compile_plan_file(CIRCUIT, plan, {"network": NETWORK}, sections)


def build_random_case(seed):
    """Return a circuit, and a network that has at most two spare slots."""
    generate = (generate_reuse_circuit, generate_random_circuit)[seed // 4 % 2]
    network = {"qpu_count": 3, "data_qubits": 3, "comm_qubits": 2 + seed % 3}
    network["topology"] = "line" if seed % 5 == 0 else "all_to_all"
    return generate(seed, 7 + seed % 3, 80, "certain"), IDEAL_NETWORK | {"network": network}


@pytest.mark.parametrize("seed", range(24))
def test_saved_plan_replays_with_the_same_digest(seed):
    text, sections = build_random_case(seed)
    compiled = compile_text(text, sections, {"plan": PLANS[seed % 4]})
    replayed = compile_plan_file(text, compiled.export_plan(), sections)
    np.testing.assert_array_equal(replayed.plan.routing.actions, compiled.plan.routing.actions)
    assert replayed.program_digest == compiled.program_digest
    assert replayed.stream_key == compiled.stream_key


@pytest.mark.parametrize("plan", PLANS)
@pytest.mark.parametrize(("saved_noise", "noise"), [(0, 0.001), (0.001, 0), (0.001, 0.002)])
def test_saved_plan_applies_to_the_other_basis_and_other_links(plan, saved_noise, noise):
    saved_text = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, saved_noise)
    text = generate_circuit_text("surface_code:rotated_memory_z", 5, 3, noise)
    sections = {"network": {"qpu_count": 3, "data_qubits": 17}}
    saved = compile_text(saved_text, sections, {"plan": plan})
    applied = compile_plan_file(text, saved.export_plan(), sections, {"link": {"fidelity": 0.9}})
    fields = ["kind", "qubit", "qpu"]
    expected = saved.plan.routing.actions[fields]
    np.testing.assert_array_equal(applied.plan.routing.actions[fields], expected)


def test_saved_plan_that_moves_patches_replays():
    layers = [[(0, 1), (2, 3)]] * 6 + [[(0, 2), (3, 1)]] * 6
    text = generate_transversal_circuit(build_surface_code(3), layers, 1, 0.001)
    sections = {"network": {"qpu_count": 2, "data_qubits": 36}}
    compiled = compile_text(text, sections, {"plan": {"objective": "ebits"}})
    plan_text = compiled.export_plan()
    assert json.loads(plan_text)["resets"]
    assert compile_plan_file(text, plan_text, sections).program_digest == compiled.program_digest


def edit_plan(plan, rng):
    """Change, add to or delete one entry."""
    entries = rng.choice([plan["gates"], plan["gates"], plan.get("resets") or plan["gates"]])
    entry = entries.pop(rng.randrange(len(entries)))
    qubit = int(rng.choice(entry.get("qubits", []) + list(plan["placement"])))
    action = {"action": rng.choice(ACTION_NAMES[:5]), "qubit": qubit, "qpu": rng.randrange(3)}
    changes = [{"before": [action]}, {"qpu": rng.randrange(3)}]
    if "gate" in entry:
        changes[1:] = [
            {"after": [action]},
            {"operand": rng.choice(entry["qubits"])},
            {"protocol": "state", "returns": rng.choice(["never", "after_gate", "at_reset"])},
            {"keep": True},
            {"slot": rng.choice(["data", "comm"])},
        ]
    if rng.random() < 0.9:
        entries.append(entry | rng.choice(changes))


@pytest.mark.parametrize("seed", range(8))
def test_edited_plan_keeps_the_distribution_or_names_an_entry(seed):
    text, sections = build_random_case(seed)
    saved = json.loads(compile_text(text, sections, {"plan": PLANS[seed % 4]}).export_plan())
    expected, rng, accepted_count = sample_measurements(text, 256), random.Random(seed), 0
    for _ in range(25):
        edit_plan(plan := copy.deepcopy(saved), rng)
        try:
            compiled = compile_plan_file(text, plan, sections)
        except (InvalidInputError, RefusalError) as error:
            assert (
                str(error)
                .split(": ")[1]
                .startswith(("gates[", "resets[", "the default", "the reset"))
            )
        else:
            assert_same_support(simulate_batch(compiled, 256).get_samples("measurements"), expected)
            accepted_count += 1
    assert accepted_count


@pytest.mark.parametrize(
    ("plan", "expected"),
    [
        ({}, "copy 0 1, close 0 1, copy 0 1, close 0 1, copy 0 1, close 0 1"),
        (
            {
                "gates": [
                    {"gate": 2, "operand": 2},
                    {"gate": 1, "pair": "a"},
                    {"gate": 0, "pair": "a"},
                ]
            },
            "copy 0 1, store 0 1, close 0 1, copy 2 0, close 2 0",
        ),
        (
            {"gates": [{"gate": 0, "keep": True, "slot": "comm"}]},
            "copy 0 1, close 0 1, copy 0 1, close 0 1",
        ),
        ({"gates": [{"gate": 0.0, "protocol": "State"}]}, "move 0 1, store 0 1"),
        (
            {
                "gates": [
                    {"gate": 0, "protocol": "state", "returns": "at_reset"},
                    {"gate": 2, "protocol": "state", "operand": 2, "returns": "after_gate"},
                ]
            },
            "move 0 1, store 0 1, release 0 1, place 0 0, move 2 0, move 2 1, store 2 1",
        ),
        (
            {
                "placement": [0, None, 1, None, 0],
                "resets": [{"qubit": 0, "next_gate": 2, "qpu": 1}],
            },
            "copy 0 1, close 0 1, release 0 0, place 0 1",
        ),
    ],
)
def test_hand_written_entries_expand_to_their_actions(plan, expected):
    actions = compile_small_plan(plan).plan.routing.actions[["kind", "qubit", "qpu"]].tolist()
    assert (
        ", ".join(f"{ACTION_NAMES[k]} {2 * qubit} {qpu}" for k, qubit, qpu in actions) == expected
    )


def test_automatic_purification_chooses_for_the_links_that_a_file_omits():
    text = generate_circuit_text("surface_code:rotated_memory_z", 3, 3, 0.001)
    sections = {"network": {"qpu_count": 2}, "qpu": {"t2": "inf"}}
    plan_text = compile_text(text, sections, {"plan": {"effort": 0.1}}).export_plan()

    def compile_file(plan_text, fidelity):
        link = {"fidelity": fidelity, "purification_rounds": "auto", "memory_t2": "inf"}
        compiled = compile_plan_file(text, plan_text, sections, {"link": link})
        return compiled, compiled.plan.evaluation.hardware.purification_rounds[0, 1]

    assert compile_file(plan_text, 0.85)[1] > 0
    perfect, rounds = compile_file(plan_text, 1)
    assert rounds == 0
    assert compile_file(perfect.export_plan(), 1)[0].program_digest == perfect.program_digest
    assert compile_file(perfect.export_plan(), 0.85)[1] == 0


def test_purification_is_saved_and_applied():
    entries = [{"qpus": [0, 1], "rounds": 1}]
    compiled = compile_small_plan({"purification": entries})
    assert json.loads(compiled.export_plan())["purification"] == entries
    assert compiled.summary["ebits_per_shot"] > 2 * compile_small_plan({}).summary["ebits_per_shot"]


@pytest.mark.parametrize(
    ("plan", "message"),
    [
        ('{"version": 1,\n"placement": [0,]}', "line 2"),
        ('{"version": 1, "placement": {"0": 0, "0": 1}}', "key .0. twice"),
        ("[0, 1]", 'expected an object with "version": 1'),
        ("[" * 100_000, "recursion"),
        ({"version": 3}, "found 3"),
        ({"placement": [0, 0, 0]}, "no QPU for the circuit's qubit 4"),
        ({"gate_count": 4}, "gate_count = 4, but the circuit has 3"),
        ({"schedule": {"speed": 1}}, "schedule = .*unknown field .speed"),
        ({"gates": [{"gate": 0, "protocl": "state"}]}, r"gates\[0\].*protocl"),
        ({"gates": [{"gate": 0, "protocol": "cat"}]}, "gate.: 0.* = .cat., expected one of gate"),
        ({"gates": [{"gate": -7}]}, r"gates\[0\].gate = -7"),
        ({"gates": [{"gate": 3}]}, r"gates\[0\]: gate 3 is not among"),
        ({"gates": [{"gate": 1, "qubits": [0, 2]}]}, r"gates\[0\]: gate 1 acts on qubits \[0, 4\]"),
        ({"gates": [{"gate": 1}, {"gate": 1}]}, r"gates\[1\]: gates\[0\] already has gate 1"),
        ({"gates": [{"gate": 1, "pair": 5}, {"gate": 2, "pair": 5}]}, r"gates\[1\]: pair 5 is not"),
        (
            {"gates": [{"gate": 1, "after": [{"action": "release", "qubit": 0, "qpu": 0}]}]},
            r"gates\[0\].after\[0\]: qubit 0 has another operation",
        ),
        (
            {"resets": [{"qubit": 2, "next_gate": 2, "qpu": 0}]},
            r"resets\[0\]: qubit 2 has no reset",
        ),
    ],
    ids=lambda value: str(value)[:30],
)
def test_invalid_plan_names_the_entry(plan, message):
    with pytest.raises(InvalidInputError, match=f"cut.plan.json.*{message}"):
        compile_small_plan(plan)


@pytest.mark.parametrize(
    ("sections", "message"),
    [
        ({"network": {"qpu_count": 1}}, r"placement\[2\] = 1 is outside"),
        ({"network": {"data_qubits": 1}}, "placement puts 2 qubits on QPU 1"),
        ({"network": {"data_qubits": 2}}, r"gates\[0\]: qubit 0 needs a slot of QPU 1"),
        ({"link": {"purification_rounds": 2}}, r"gates\[0\]: .* no route"),
        ({"budget": {"max_ebits": 2}}, "budget.max_ebits = 2"),
    ],
)
def test_plan_that_does_not_fit_is_refused(sections, message):
    with pytest.raises(RefusalError, match=message):
        compile_small_plan({"gates": [{"gate": 0, "slot": "data"}]}, **sections)


def test_malformed_file_is_rejected_before_submission(tmp_path):
    (path := tmp_path / "cut.json").write_text('{"version": 1}')
    circuit = {"generator": "repetition_code:memory", "distance": 3}
    with pytest.raises(InvalidInputError, match=r"cut\.json.*placement"):
        Sweep(circuit=circuit, network=NETWORK, plan={"file": path})


@pytest.mark.parametrize("names", [(1, 1), (1, "1"), ("copy", " Copy")])
def test_spellings_of_a_pair_name_share_one_ebit(names):
    gates = [{"gate": gate, "pair": name} for gate, name in enumerate(names)]
    plan = {"placement": [0, 1, 1], "gates": gates}
    compiled = compile_plan_file("H 0\nCX 0 1 0 2\nM 0 1 2", plan, {"network": NETWORK})
    assert compiled.summary["ebits_per_shot"] == 1


@pytest.mark.parametrize("alternate_rounds", [False, True])
@pytest.mark.parametrize("plan", PLANS[:3])
def test_saved_plan_applies_to_any_number_of_rounds(plan, alternate_rounds):
    def generate_memory(rounds):
        name = "surface_code:rotated_memory_x"
        return generate_circuit_text(name, 5, rounds, 0.001, alternate_rounds=alternate_rounds)

    sections = {"network": {"qpu_count": 3, "data_qubits": 20}}
    saved = compile_text(generate_memory(8), sections, {"plan": plan})
    for rounds, tolerance in ((1, 0.6), (5, 0.15), (9, 0.1), (30, 0.1)):
        applied = compile_plan_file(generate_memory(rounds), saved.export_plan(), sections)
        expected = saved.summary["ebits_per_shot"] / 8 * rounds
        assert applied.summary["ebits_per_shot"] == pytest.approx(expected, rel=tolerance)


def build_steane_memory(round_count, measurement):
    checks, lines = [[0, 1, 2, 3], [1, 2, 4, 5], [2, 3, 5, 6]], []
    for basis, ancillas in (("Z", [7, 8, 9]), ("X", [10, 11, 12])):
        for qubits in zip(*checks, strict=True):
            pairs = zip(*((qubits, ancillas) if basis == "Z" else (ancillas, qubits)), strict=True)
            lines.append("CX " + " ".join(f"{control} {target}" for control, target in pairs))
        lines += [f"{name}{basis} " + " ".join(map(str, ancillas)) for name in measurement]
    body = "\n".join(lines)
    return (
        f"R 0 1 2 3 4 5 6 7 8 9\nRX 10 11 12\nREPEAT {round_count} {{\n{body}\n}}\nM 0 1 2 3 4 5 6"
    )


@pytest.mark.parametrize("measurement", [["MR"], ["M", "R"]])
@pytest.mark.parametrize(("qpu_count", "data_qubits"), [(2, 7), (3, 5)])
def test_plan_that_releases_finished_qubits_applies_to_more_rounds(
    measurement, qpu_count, data_qubits
):
    sections = IDEAL_NETWORK | {"network": {"qpu_count": qpu_count, "data_qubits": data_qubits}}
    options = {"plan": {"remote_gate": "state", "effort": 0.1}}
    plan_text = compile_text(build_steane_memory(3, measurement), sections, options).export_plan()
    assert '"release"' in plan_text
    for round_count in (1, 2, 4, 7):
        text = build_steane_memory(round_count, measurement)
        batch = simulate_batch(compile_plan_file(text, plan_text, sections), 256)
        assert_same_support(batch.get_samples("measurements"), sample_measurements(text, 256))


def test_last_round_keeps_the_reset_entries_that_free_its_slots():
    """Qubit 0 leaves QPU 0 at its reset, and qubit 2 needs that slot later in the same round."""
    gates = [{"gate": 1, "protocol": "state", "operand": 2, "slot": "data"}]
    resets = [{"qubit": 0, "next_gate": 2, "qpu": 1}]
    plan = {"gate_count": 4, "placement": [0, 0, 1], "gates": gates, "resets": resets}
    network = {"network": {"qpu_count": 2, "data_qubits": 2}}
    compiled = compile_plan_file("CX 0 1\nMR 0\nCX 1 2\nM 0 1 2", plan, network)
    assert compiled.summary["state_teleport_count"] == 1


def test_last_round_ignores_the_close_of_a_copy_that_no_later_gate_needs():
    close = {"action": "close", "qubit": 0, "qpu": 1}
    gates = [{"gate": 0, "keep": True}, {"gate": 1, "after": [close]}]
    plan = {"gate_count": 4, "placement": [0, 1, 1], "gates": gates}
    compiled = compile_plan_file("CX 0 1 1 2", plan, {"network": NETWORK})
    assert compiled.summary["ebits_per_shot"] == 1


def test_noise_of_a_released_qubit_does_not_reach_the_next_occupant_of_its_slot():
    text = "CX 0 1\nM 0\nCX 1 2\nX_ERROR(1) 0\nM 1 2"
    entry = {"gate": 1, "protocol": "state", "operand": 2, "slot": "data"}
    entry["before"] = [{"action": "release", "qubit": 0, "qpu": 0}]
    network = {"network": {"qpu_count": 2, "data_qubits": 2}}
    plan = {"placement": [0, 0, 1], "gates": [entry]}
    compiled = compile_plan_file(text, plan, IDEAL_NETWORK, network)
    assert not simulate_batch(compiled, 64).get_samples("measurements").any()
    assert "X_ERROR(1)" not in compiled.export()


def test_saved_plan_keeps_a_release_whose_qubit_returns_to_the_same_qpu():
    before = [{"action": "release", "qubit": 0, "qpu": 0}]
    plan = {"resets": [{"qubit": 0, "next_gate": 2, "qpu": 0, "before": before}]}
    compiled = compile_small_plan(plan)
    replayed = compile_small_plan(compiled.export_plan())
    np.testing.assert_array_equal(replayed.plan.routing.actions, compiled.plan.routing.actions)


def test_plan_of_one_round_repeats_in_every_round():
    gates = [{"gate": 0, "pair": "a"}, {"gate": 1, "pair": "a"}]
    plan = {"gate_count": 2, "placement": [0, 1, 1], "gates": gates}
    text = "REPEAT 7 {\nRX 0\nCX 0 1 0 2\nMX 0\n}"
    assert compile_plan_file(text, plan, {"network": NETWORK}).summary["ebits_per_shot"] == 7
    with pytest.raises(InvalidInputError, match="not another number of the same rounds"):
        compile_plan_file(text + "\nCX 1 2 0 1", plan, {"network": NETWORK})


@pytest.mark.parametrize(("reset", "data_qubits", "expected"), [("R", 3, 6), ("I", 2, 10)])
def test_plan_that_ends_in_other_slots_restarts(reset, data_qubits, expected):
    """Qubits 0 and 3 change QPUs in each round. They return at their resets, or with two pairs."""
    before = [
        {"action": action, "qubit": qubit, "qpu": qpu}
        for action in ("move", "store")
        for qubit, qpu in ((0, 1), (3, 0))
    ]
    plan = {"gate_count": 2, "placement": [0, 0, 1, 1], "gates": [{"gate": 0, "before": before}]}
    text = f"REPEAT 3 {{\n{reset} 0 3\nH 0 3\nCX 0 2 3 1\nM 0 3\n}}"
    network = {"qpu_count": 2, "data_qubits": data_qubits}
    sections = {"network": network, "link": {"cutoff": "inf"}}
    assert compile_plan_file(text, plan, sections).summary["ebits_per_shot"] == expected
