import pytest

from qpunet import InvalidInputError, Results
from tests.support.cluster import create_sweep
from tests.support.commands import read_json_output, run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")


def test_command_line_python_and_http_merge_and_fit_alike(shared_cluster, tmp_path):
    client, config = shared_cluster.client, shared_cluster.directory.client_file
    circuit = {"generator": "repetition_code:memory", "rounds": 3}
    axes = {"circuit.distance": [3, 5], "circuit.noise": [0.02, 0.04]}
    first, second = (client.run(create_sweep(circuit=circuit, sweep=axes, seed=s)) for s in (0, 1))
    first.write_files(tmp_path / "first")
    sources = [tmp_path / "first", first.sweep_id, second.sweep_id]
    text = run_qpunet("merge", *sources, "--output", tmp_path / "all", config=config).stdout
    assert "d=5" in text and "20,002 committed shots each" in text

    merged, query = Results.from_file(tmp_path / "all"), {"sweep": sources[1:]}
    assert merged == first.merge(second) == client.request("GET", "/v1/merge", params=query).json()
    errors = [results.to_dataframe()["errors"] for results in (merged, first, second)]
    assert errors[0].equals(errors[1] + errors[2]) and not errors[1].equals(errors[2])
    fit = read_json_output("fit", tmp_path / "all" / "results.json")
    assert fit == merged.fit() == client.request("GET", "/v1/fit", params=query).json()
    with pytest.raises(InvalidInputError, match="vary = 't1': expected a key that varies"):
        client.request("GET", "/v1/fit", params=query | {"vary": "t1"})
    overview = client.request("GET", f"/v1/sweeps/{first.sweep_id}/comparison").json()
    assert overview["fits"] == first.fit()["fits"]
    assert fit["fits"][0]["suppression_factors"][0]["sampling_interval"][0] > 3.1


def test_the_printed_estimate_command_settles_a_tie(shared_cluster):
    client, config = shared_cluster.client, shared_cluster.directory.client_file
    circuit = {"generator": "repetition_code:memory", "distance": 5, "rounds": 2, "noise": 1e-4}
    sweep = create_sweep(circuit=circuit, shots=100, sweep={"qpu.t1": [10, 1000]})
    sampled = client.run(sweep)
    _, *arguments = str(sampled).split("`")[1].split()
    estimated = Results(read_json_output(*arguments, "--precision", 2, config=config))
    assert [r.compare()["groups"][0]["winner"] for r in (sampled, estimated)] == [None, 1]
    assert [result["logical_error_rate"] for result in estimated.configurations] == [0, 0]


def test_missing_or_foreign_results_exit_with_2(tmp_path):
    (tmp_path / "results.csv").write_text("shots,errors\n")
    for name, message in (("absent", "No such file"), ("results.csv", "expected a results.json")):
        assert message in run_qpunet("fit", tmp_path / name, expected_code=2).stderr
