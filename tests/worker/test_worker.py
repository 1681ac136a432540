"""Real workers of a cluster whose hosts do no computing."""

import asyncio
import shutil
import signal

import psutil
import pytest
from playwright.sync_api import expect

from qpunet.compute.worker.connection import HostConnector
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.operations.launcher import ClusterSize
from tests.support.browser import open_page
from tests.support.cluster import (
    ENDLESS_SHOTS,
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    is_alive,
    wait_until,
)
from tests.support.commands import run_qpunet
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("workers")

NO_SESSION_TIMEOUT = """
import sys

if "worker" in sys.orig_argv:
    from qpunet.compute.worker import connection

    connection.SESSION_TIMEOUT_S = None
"""

FAULTY_DECODER = """
import sys

if "qpunet.compute.nodes.fork_server" in sys.orig_argv:
    from qpunet.spec.batches import Tally
    from qpunet.simulation.decoding.tally import Tallier

    tally = Tallier.tally_range
    Tallier.tally_range = lambda *arguments: tally(*arguments).merge(Tally(errors=1))
"""
OTHER_VERSION = """
import importlib.metadata

get_version = importlib.metadata.version
importlib.metadata.version = lambda name: "9.9.9" if name == "qpunet" else get_version(name)
"""
BLOCKED_IMPORT = """
import sys, time

def block_import(event, arguments):
    if event == "import" and arguments[0] == "numba":
        print("the import is blocked", flush=True)
        time.sleep(180)

sys.addaudithook(block_import)
"""
NO_TESSERACT = "import sys; sys.modules['tesseract_decoder'] = None"
FAULTY_COMPILER = """
import sys, time

if "qpunet.compute.worker.subprocess_main" in sys.orig_argv:
    from qpunet.compute.worker import subprocess_operations

    run_task = subprocess_operations.run_task

    def fail_seeded_task(task):
        configuration_json = getattr(task, "configuration_json", "")
        assert '"seed":77' not in configuration_json, "planted fault"
        if '"seed":78' in configuration_json:
            buffer = b"1" * (600 << 20)
            time.sleep(600)
        return run_task(task)

    subprocess_operations.run_task = fail_seeded_task
"""


def get_reason(client, sweep_id):
    [configuration] = client.get_progress(sweep_id)["configurations"]
    assert configuration["state"] in ("queued", "running"), configuration
    return configuration["reason"] or ""


def wait_for_new_shots(cluster, sweep_id):
    cluster.wait_for_shots(sweep_id, cluster.client.get_progress(sweep_id)["committed_shots"] + 1)


def test_workers_compile_sample_and_estimate(cluster, client, worker_file):
    sweep = create_sweep(sweep={"link.fidelity": [0.95, 0.99]}, estimate={"precision": 1.2})
    with RunningWorker(worker_file) as first, RunningWorker(worker_file) as second:
        row = first.wait_until_connected(client)
        second.wait_until_connected(client)
        results = client.run(sweep)
        assert get_outcomes(results) == compute_outcomes(sweep)
        assert {result["estimate"]["state"] for result in results["configurations"]} == {
            "completed"
        }
        assert client.get_samples(results["sweep_id"], 0, 0).unpack_bits().any()

        status = client.get_cluster_status()
        assert {process["role"] for process in status["processes"]} == {"agent", "etcd"}
        assert [(g["worker_count"], g["cores"]) for g in status["worker_groups"]] == [(2, 1)]
        assert "tesseract" in row["decoders"]
        text = run_qpunet("cluster", "status", config=cluster.directory.client_file).stdout
        assert "cores each" in text and row["name"] not in text
        with open_page(cluster.settings.endpoints[0]) as page:
            page.goto(f"{cluster.settings.endpoints[0]}/#token={cluster.settings.token}")
            expect(page.locator("#workers")).to_contain_text("Workers: 2, cores: 2")
        metrics = "".join(cluster.open_session(index).get("/metrics").text for index in range(3))
        lines = [line for line in metrics.splitlines() if line.startswith("qpunet_workers{")]
        assert sum(float(line.split()[-1]) for line in lines) == 2

        sockets = [s for process in first.list_process_tree() for s in process.net_connections()]
        assert {socket.status for socket in sockets} == {psutil.CONN_ESTABLISHED}


def test_no_process_or_file_outlives_a_stopped_or_killed_worker(cluster, client, worker_file):
    sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
    for signal_number, exit_code in ((signal.SIGKILL, -signal.SIGKILL), (signal.SIGTERM, 0)):
        with RunningWorker(worker_file) as worker:
            worker.wait_until_busy(client)
            wait_for_new_shots(cluster, sweep_id)
            processes = worker.list_process_tree()
            assert len(processes) > 4
            worker.process.send_signal(signal_number)
            assert worker.process.wait(60) == exit_code
            wait_until(lambda processes=processes: not any(map(is_alive, processes)))
            wait_until(lambda: not client.get_cluster_status()["workers"])
            assert "Traceback" not in worker.read_log()
    assert list(worker.cache_directory.iterdir()) == []


def test_a_worker_outlives_its_cache_and_a_pause_longer_than_its_session(
    cluster, client, worker_file
):
    sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
    with RunningWorker(worker_file) as worker:
        worker.wait_until_busy(client)
        worker.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: not worker.find_row(client))
        shutil.rmtree(worker.cache_directory)
        for process in psutil.Process(worker.process.pid).children():
            process.kill()
        worker.process.send_signal(signal.SIGCONT)
        wait_for_new_shots(cluster, sweep_id)
        sweep = create_sweep(seed=12)
        assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)


def test_a_worker_that_is_killed_during_its_imports_leaves_no_process(worker_file):
    with RunningWorker(worker_file, site_module=BLOCKED_IMPORT) as worker:
        wait_until(lambda: worker.read_log().count("the import is blocked") == 2)
        processes = worker.list_process_tree()
    wait_until(lambda: not any(map(is_alive, processes)))


def test_an_idle_worker_exits(client, worker_file):
    sweep_id = client.submit(create_sweep(seed=11))
    with RunningWorker(worker_file, "--idle-timeout", "5s") as worker:
        assert worker.process.wait(600) == 0
    assert client.get_progress(sweep_id)["state"] == "completed"


def test_no_host_confirms_the_failure_of_one_that_answers(worker_file):
    """A host that is too busy to answer one probe may be confirmed, so the check is repeated."""
    connector = HostConnector(read_worker_file(worker_file))
    wait_until(lambda: not any(asyncio.run(connector._confirm_failure(x)) for x in ["host-0"] * 4))


def test_a_worker_survives_the_loss_of_its_host_and_of_the_cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=3, cores=0)) as cluster:
        client = cluster.client
        client.create_worker_file(tmp_path / "worker.toml")
        sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
        with RunningWorker(tmp_path / "worker.toml", site_module=NO_SESSION_TIMEOUT) as worker:
            host_name = worker.wait_until_connected(client)["host"]
            [agent] = cluster.list_processes(role="agent", host=host_name)
            agent.suspend()
            assert worker.wait_until_connected(client)["host"] != host_name
            assert "no other host gets an answer" in worker.read_log()
            wait_for_new_shots(cluster, sweep_id)
            cluster.stop()
            cluster.start()
            worker.wait_until_busy(cluster.client)
            wait_for_new_shots(cluster, sweep_id)


@pytest.mark.parametrize(
    ("site_module", "reason"),
    [(FAULTY_DECODER, "does not reproduce the known batch"), (OTHER_VERSION, "qpunet 9.9.9")],
    ids=["batch", "version"],
)
def test_a_worker_that_differs_is_refused(worker_file, site_module, reason):
    with RunningWorker(worker_file, site_module=site_module) as worker:
        assert worker.process.wait(600) == 3
    assert reason in worker.read_log()


def test_work_that_a_worker_cannot_run_waits_for_another(client, worker_file):
    sweeps_by_reason = {
        "tesseract": create_sweep(decoder="tesseract", shots=100),
        "memory limit of 500 MiB": create_sweep(seed=78),
        "planted fault": create_sweep(seed=77),
    }
    site_module = NO_TESSERACT + FAULTY_COMPILER
    with RunningWorker(worker_file, "--memory-limit-mib", 500, site_module=site_module) as limited:
        limited.wait_until_connected(client)
        reasons = {client.submit(sweep): reason for reason, sweep in sweeps_by_reason.items()}
        wait_until(lambda: all(reasons[key] in get_reason(client, key) for key in reasons))
        over_budget = create_sweep(link={"fidelity": 0.9}, budget={"min_pair_fidelity": 0.95})
        assert client.run(over_budget).configurations[0]["state"] == "refused"  # A host decides.
        with RunningWorker(worker_file):
            assert {client.wait_for_results(key).state for key in reasons} == {"completed"}
