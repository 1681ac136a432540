import json

import numpy as np
import pytest
import stim

from benchmarks.analysis.solve import build_known_case
from qpunet import Client, Sweep
from qpunet.client.solving import Solver
from tests.support.browser import open_page, read_traces
from tests.support.commands import read_json_output, run_qpunet

SWEEP = """
circuit = { distance = 3, noise = 0.0002 }
shots = 20_000
network = { qpu_count = 2, data_qubits = 10 }

[sweep]
"circuit.generator" = ["surface_code:rotated_memory_x", "surface_code:rotated_memory_z"]
"qpu.t2" = ["100 ms", "20 s", "100 s"]
"link.fidelity" = [0.9, 0.95]
"""


@pytest.mark.xdist_group("shared_cluster")
@pytest.mark.parametrize(
    ("key", "size", "expected"), [("link.fidelity", 3, 0.93), ("circuit.noise", 9, 0.003)]
)
def test_interval_holds_the_closed_form(shared_cluster, key, size, expected):
    sweep, question = build_known_case(key, size, expected, seed=0)
    with Client(shared_cluster.directory.client_file) as client:
        (solution,) = client.solve(sweep, **question)["solutions"]
    low, high = solution["confidence_interval"]
    assert low < expected < high
    assert high - low < 0.5 * min(expected, 1 - expected)
    assert any(point["is_estimated"] for point in solution["points"])


@pytest.mark.xdist_group("shared_cluster")
def test_range_that_suffices_up_to_the_ideal_value_gives_its_other_end(shared_cluster):
    sweep, question = build_known_case("link.fidelity", 3, 0.999, seed=0)
    with Client(shared_cluster.directory.client_file) as client:
        solutions = client.solve(sweep, **question | {"vary": ("link.fidelity", 0.9999, 1)})
    (solution,) = solutions["solutions"]
    assert (solution["value"], solution["sufficient_value"]) == (None, 0.9999)
    assert "link.fidelity = 0.9999 gives est. " in solution["reason"]


@pytest.mark.xdist_group("shared_cluster")
def test_color_code_distance_is_odd_and_has_its_own_rounds(shared_cluster):
    sweep = Sweep(
        circuit={"generator": "color_code:memory_z", "distance": 3, "noise": 0.001},
        network={"qpu_count": 1, "data_qubits": 40},
        shots=50_000,
    )
    with Client(shared_cluster.directory.client_file) as client:
        solutions = client.solve(sweep, vary=("circuit.distance", 3, 9), target=5e-4, precision=3)
    (solution,) = solutions["solutions"]
    assert solution["value"] == solution["parameters"]["circuit.rounds"] == 5
    assert "circuit.distance = 9 has no rate" in solution["reason"]


@pytest.mark.xdist_group("shared_cluster")
def test_boundary_of_both_bases_resumes_and_is_drawn(shared_cluster, tmp_path):
    # The default cut meets the target even at the lowest fidelity. Slow links make T2 matter.
    plan = 'plan = { partition = "columns", remote_gate = "gate", packing = "none" }'
    (tmp_path / "study.toml").write_text(f"{plan}\nlink.success_probability = 0.01{SWEEP}")
    command = ["solve", tmp_path / "study.toml", "--vary", "link.fidelity=0.7:0.999"]
    command += ["--target", "0.01", "--output", tmp_path]
    document = read_json_output(*command, config=shared_cluster.directory.client_file)
    unreachable, short_t2, long_t2 = document["solutions"]
    assert unreachable["value"] is None
    assert "measured values miss the target" in unreachable["reason"]
    assert short_t2["parameters"]["circuit"].endswith("x+z")
    assert 0.7 < long_t2["value"] < short_t2["value"] < 0.999
    # Equal sweep IDs show that nothing was submitted again.
    assert read_json_output(*command, config=shared_cluster.directory.client_file) == document
    assert json.loads((tmp_path / "solutions.json").read_text()) == document
    with open_page("file:") as page:
        page.goto((tmp_path / "report.html").as_uri())
        (boundary,) = read_traces(page, "boundary").values()
    assert boundary == ([0.1, 20, 100], [None, short_t2["value"], long_t2["value"]])


@pytest.mark.xdist_group("shared_cluster")
@pytest.mark.parametrize(
    ("name", "z_code", "bases", "expected"),
    [
        ("low_noise_{}", "rotated_memory_z", "xz", [[0, 1]]),
        ("a_{}_b_z", "rotated_memory_z", "xz", [[0, 1]]),
        ("low_noise_{}", "unrotated_memory_x", [None] * 2, [[0], [1]]),
        ("a_{}_b_z", "unrotated_memory_x", [None] * 2, [[0], [1]]),
    ],
)
def test_circuit_files_are_paired_or_the_reason_is_given(
    shared_cluster, tmp_path, name, z_code, bases, expected
):
    paths = {basis: tmp_path / f"{name.format(basis)}.stim" for basis in "xz"}
    for code, path in zip(("rotated_memory_x", z_code), paths.values(), strict=True):
        generator = f"surface_code:{code}"
        stim.Circuit.generated(
            generator, distance=3, rounds=3, after_clifford_depolarization=0.01
        ).to_file(path)
    sweep = Sweep(
        rounds=3,
        shots=20_000,
        network={"qpu_count": 1},
        sweep={
            "circuit": [
                {"path": path, "name": path.name, "basis": basis}
                for path, basis in zip(paths.values(), bases, strict=True)
            ]
        },
    )
    with Client(shared_cluster.directory.client_file) as client:
        solutions = client.solve(sweep, vary=("qpu.t2", 1.0, 10.0), target=0.4, precision=3)[
            "solutions"
        ]
    assert [solution["indices"] for solution in solutions] == expected
    for solution in solutions:
        assert ("no X plus Z" in solution["reason"]) == (len(expected) > 1)


@pytest.mark.parametrize(
    ("vary", "message"),
    [
        ("link.fidelity", "KEY=LOW:HIGH"),
        ("link.fidelty=0.9:1", "link.fidelity"),
        ("link.fidelity=0.9:2", "link.fidelity = '2'"),
        ("qpu.t2=1 s:inf", "finite numbers"),
        ("plan.remote_gate=gate:state", "finite numbers"),
        ("shots=100:1000", "only changes how a rate is measured"),
    ],
)
def test_invalid_range_is_named_before_a_cluster_starts(tmp_path, vary, message):
    (tmp_path / "study.toml").write_text(SWEEP)
    options = ["--vary", vary, "--target", "1e-3", "--output", tmp_path / "output"]
    assert message in run_qpunet("solve", tmp_path / "study.toml", *options, expected_code=2).stderr
    assert not (tmp_path / "output").exists()


def test_bases_are_paired_when_the_varied_key_changes_their_text():
    template = "R{0} 0\nI[delay=1s] 0\nM{0} 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    circuits = [{"path": stim.Circuit(template.format(b)), "name": f"basis_{b}"} for b in "XZ"]
    sweep = Sweep(rounds=1, network={"qpu_count": 1}, sweep={"circuit": circuits})
    solver = Solver(sweep, "circuit.noise", (0.001, 0.1), 0.02, 1.3)
    assert [problem.row.index for problem in solver._problems] == ["0+1"]


@pytest.mark.xdist_group("shared_cluster")
def test_reason_names_the_basis_that_it_concerns(shared_cluster):
    """A flip before the measurement is the only noise, and does not affect the X basis."""
    circuits = [
        {
            "path": stim.Circuit(f"R{b} 0\nX_ERROR(0.1) 0\nM{b} 0\nOBSERVABLE_INCLUDE(0) rec[-1]"),
            "name": f"basis_{b}",
        }
        for b in "XZ"
    ]
    sweep = Sweep(
        network={"qpu_count": 1},
        qpu={"t2": "inf"},
        shots=2000,
        rounds=1,
        sweep={"circuit": circuits},
    )
    with Client(shared_cluster.directory.client_file) as client:
        solutions = client.solve(sweep, vary=("qpu.measurement_time", 1e-6, 1e-5), target=1e-3)
    assert "per round (X basis: no shot fails" in solutions["solutions"][0]["reason"]


@pytest.mark.xdist_group("shared_cluster")
def test_values_inside_the_sufficient_ranges_meet_the_target(shared_cluster):
    """The planner changes its cut with the capacity, and the rate jumps with it."""
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.001}
    settings = {"circuit": circuit, "shots": 50_000, "link.fidelity": 0.95}
    sweep = Sweep(settings, network={"qpu_count": 2})
    with Client(shared_cluster.directory.client_file) as client:
        for key, ends in (("network.data_qubits", (9, 14)), ("link.fidelity", (0.8, 0.999))):
            (solution,) = client.solve(sweep, vary=(key, *ends), target=4e-3)["solutions"]
            values = [
                value
                for low, high in solution["sufficient_ranges"]
                for value in (
                    range(low, high + 1) if isinstance(low, int) else np.linspace(low, high, 4)
                )
            ]
            assert solution["sufficient_value"] in values
            check = Sweep(settings, network={"qpu_count": 2}, seed=1, sweep={key: values})
            for result in client.run(check).configurations:
                assert result["confidence_interval_per_round"][0] < 4e-3
