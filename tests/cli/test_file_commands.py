import re
import subprocess
import sys

import pytest
import stim

from tests.support.commands import read_json_output, run_qpunet

SWEEP = """
circuit = { generator = "surface_code:rotated_memory_z", distance = 3, noise = 0.001 }
network.qpu_count = 2
"""
BUDGETS = '[sweep]\n"budget.max_ebits" = [1000, 0, 2000]'


@pytest.fixture
def write_sweep(tmp_path):
    def write(text):
        (tmp_path / "sweep.toml").write_text(text)
        return tmp_path / "sweep.toml"

    return write


def test_help_imports_no_heavy_library():
    command = [sys.executable, "-X", "importtime", "-m", "qpunet", "--help"]
    process = subprocess.run(command, capture_output=True, text=True, check=True)
    modules = {line.rpartition("|")[2].strip() for line in process.stderr.splitlines()}
    assert "typer" in modules
    assert not modules & {"numpy", "pydantic", "httpx", "rich.console", "stim"}


def test_plan_gives_each_budget_verdict(write_sweep):
    plans = read_json_output("plan", write_sweep(SWEEP + BUDGETS), "--workers", 2, expected_code=3)
    accepted, refused, _ = plans["configurations"]
    assert [plan["index"] for plan in plans["configurations"]] == [0, 1, 2]
    assert refused["state"] == "refused" and "max_ebits" in refused["reason"]
    assert accepted["committed_shots"] == 0 < accepted["ebits_per_shot"]
    assert accepted["mean_duration_s"] >= accepted["plan"]["predicted"]["duration_lower_bound_s"]


def test_plan_explains_itself_and_its_distance_is_stims(write_sweep):
    path = write_sweep(SWEEP)
    exported = stim.Circuit(run_qpunet("export", path, "--index", 0).stdout)
    model = exported.detector_error_model(approximate_disjoint_errors=True)
    text = run_qpunet("plan", path, "--distance").stdout
    assert f"3 before the cut, at most {len(model.shortest_graphlike_error())} after" in text
    assert re.search(r"Decoder +matching\nCPU time +about .* core-", text)
    for topic in ("pairs by style", "lower bound", "Bottleneck", "Busiest links", "Alternatives"):
        assert topic in text


def test_table_of_plans_gives_each_distance_or_the_reason_for_none(write_sweep):
    path = write_sweep(
        """
        circuit = { generator = "bicycle_code:memory_z", distance = 6, rounds = 1 }
        network = { qpu_count = 1, data_qubits = 144 }
        qpu.t2 = "inf"
        sweep."circuit.noise" = [0.001, 0]
        """
    )
    text = " ".join(run_qpunet("plan", path, "--distance").stdout.split())
    assert "#0: at most 6 before the cut, at most 6 after it" in text
    assert "#1: none before the cut, none after it (no fault flips an observable)" in text


def test_written_partition_is_used_unchanged(write_sweep, tmp_path):
    path = write_sweep(SWEEP + 'plan.partition = "random"')
    first = read_json_output("plan", path, "--write-partition", tmp_path / "cut.csv")
    second = read_json_output("plan", write_sweep(SWEEP + 'plan.partition = "cut.csv"'))
    partitions = [plans["configurations"][0]["plan"]["partition"] for plans in (first, second)]
    assert partitions[0] == partitions[1]
    assert set(partitions[0]) == {None, 0, 1}


def test_written_plan_gives_the_same_circuit(write_sweep, tmp_path):
    path = write_sweep(SWEEP + 'plan = { partition = "random", remote_gate = "state" }')
    run_qpunet("plan", path, "--write-plan", tmp_path / "cut.plan.json")
    expected = run_qpunet("export", path).stdout
    assert (
        run_qpunet("export", write_sweep(SWEEP + 'plan.file = "cut.plan.json"')).stdout == expected
    )


def test_explanation_describes_the_resolved_policy_of_a_plan_file(write_sweep, tmp_path):
    path = write_sweep(SWEEP + "plan.prefetch_depth = 1")
    assert (
        "needs --write-plan" in run_qpunet("plan", path, "--resolve-policy", expected_code=2).stderr
    )
    options = ["--write-plan", tmp_path / "cut.plan.json", "--resolve-policy"]
    expected = run_qpunet("plan", path, *options).stdout
    assert "Prefetching       depth 1" in expected and "Overtaking        depth 2" in expected
    output = run_qpunet("plan", write_sweep(SWEEP + 'plan.file = "cut.plan.json"')).stdout
    assert "Request order     as listed in the plan file" in output
    assert output.partition("Overtaking")[2][:400] == expected.partition("Overtaking")[2][:400]


def test_export_of_a_refused_configuration_gives_the_reason(write_sweep):
    process = run_qpunet("export", write_sweep(SWEEP + BUDGETS), "--index", 1, expected_code=3)
    assert process.stdout == "" and "max_ebits" in process.stderr


@pytest.mark.parametrize(
    ("arguments", "text", "message"),
    [
        (["plan"], SWEEP + "shot = 5", "did you mean 'shots'"),
        (["submit"], SWEEP, "QPUNET_CONFIG"),
        (["export", "--index", 1], SWEEP, "index = 1"),
        (["plan", "--write-partition", "cut.csv"], SWEEP + BUDGETS, "needs --index"),
        (["plan"], 'circuit = "t.stim"\nnetwork.qpu_count = 2', "t.stim: line 2"),
        (["plan"], SWEEP + "plan.partition = [0, 1]", "partition"),
    ],
)
def test_invalid_input_exits_with_2(write_sweep, tmp_path, arguments, text, message):
    (tmp_path / "t.stim").write_text("H 0\nT 0\n")
    process = run_qpunet(*arguments, write_sweep(text), expected_code=2)
    assert process.stdout == "" and message in process.stderr


def test_plan_refuses_a_random_observable_unless_nothing_decodes_it(write_sweep, tmp_path):
    (tmp_path / "random.stim").write_text("H 0\nCX 0 1\nM 1\nOBSERVABLE_INCLUDE(0) rec[-1]")
    text = 'circuit = "random.stim"\nnetwork.qpu_count = 2\nsweep.decoder = ["auto", "none"]'
    decoded, raw = read_json_output("plan", write_sweep(text), expected_code=3)["configurations"]
    assert "observable 0 is not deterministic" in decoded["reason"]
    assert raw["state"] == "completed"


def test_explain_suggests_alternating_rounds(write_sweep):
    path = write_sweep(
        'circuit = { generator = "surface_code:rotated_memory_x", distance = 15, rounds = 6, '
        "noise = 0.001 }\nnetwork.qpu_count = 12\nlink.purification_rounds = 0\n"
        'plan = { partition = "tiles", remote_gate = "gate", packing = "full", effort = 0.1 }'
    )
    text = run_qpunet("plan", path, "--explain").stdout
    assert re.findall(r"Suggestion +(.*) predicts", text) == ["circuit.alternate_rounds = true"]
