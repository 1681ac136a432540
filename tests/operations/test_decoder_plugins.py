"""Entry-point decoders, from a client of a running cluster."""

import itertools

import pytest
import stim

from qpunet.simulation.circuit.codes import build_color_code, generate_code_memory
from tests.support.cluster import RunningCluster, create_sweep
from tests.support.decoder_plugins import install_plugins


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("plugins")
    with pytest.MonkeyPatch.context() as monkeypatch:
        install_plugins(directory / "site", monkeypatch)
        with RunningCluster(directory / "cluster") as cluster:
            yield cluster


def test_every_decoder_gets_the_same_shots(cluster):
    names = ["matching", "pymatching", "pymatching-correlated", "bposd", "plugin:locating", "none"]
    results = cluster.client.run(create_sweep(sweep={"decoder": names})).configurations
    assert [(r["state"], r["decoder"]) for r in results] == [("completed", n) for n in names]
    assert len({result["outcome_digest"] for result in results}) == 1
    matching, *others, undecoded = (result["errors"] for result in results)
    assert matching < undecoded / 2
    assert all(0.6 * matching < errors < 1.1 * matching for errors in others)


def test_a_failing_plugin_fails_only_its_configuration(cluster):
    names = ["plugin:aborting", "plugin:raising", "plugin:missing", "plugin:locating"]
    results = cluster.client.run(create_sweep(sweep={"decoder": names})).configurations
    assert [result["state"] for result in results] == ["failed", "failed", "refused", "completed"]
    assert "exit code 7" in results[0]["reason"]
    assert "no correction exists" in results[1]["reason"]
    assert '"plugin:missing" is not installed' in results[2]["reason"]


def test_a_slow_plugin_shows_progress_and_blocks_no_other_user(cluster):
    # At 5 ms a shot, this batch outlasts the test's timeout.
    sweep = create_sweep(decoder="plugin:spinning", shots=1 << 20, batch_size=1 << 20)
    sweep_id = cluster.client.submit(sweep)
    counts = (update["uncommitted_shots"] for update in cluster.client.watch_progress(sweep_id))
    first_count, second_count = itertools.islice(filter(None, counts), 2)
    assert 0 < first_count < second_count
    assert cluster.add_user()[1].run(create_sweep()).state == "completed"
    processes = cluster.client.get_cluster_status()["processes"]
    assert {process["state"] for process in processes} == {"running"}
    assert cluster.client.cancel(sweep_id)["committed_shots"] == 0
    assert cluster.client.get_progress(sweep_id)["uncommitted_shots"] == 0


@pytest.mark.parametrize("decoder", ["plugin:spinning", "bposd"])
def test_max_errors_stops_a_slow_decoder_at_the_default_batch_size(cluster, decoder):
    sweep = create_sweep(decoder=decoder, shots=1 << 20, batch_size=None, max_errors=20)
    (result,) = cluster.client.run(sweep).configurations
    assert result["state"] == "completed"
    assert 20 <= result["errors"] < result["committed_shots"] < 20_000


def test_hypergraph_decoders_and_their_options_run_on_the_nodes(cluster):
    cases = [{"decoder": name} for name in ("auto", "chromobius", "bplsd", "relay-bp", "tesseract")]
    cases.append({"decoder": "tesseract", "decoder_options.pqlimit": 1})
    circuit = stim.Circuit(generate_code_memory(build_color_code(5), 1, 0.004))
    network = {"qpu_count": 2}
    sweep = create_sweep(circuit=circuit, network=network, shots=3000, sweep={"case": cases})
    *results, truncated = cluster.client.run(sweep).configurations
    assert results[0]["decoder"] == "bp-ensemble"
    assert all(0 < result["errors"] < truncated["errors"] / 3 for result in results)
