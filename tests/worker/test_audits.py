"""Workers that compute wrongly after their admission, on hosts without cores."""

import itertools
import shutil
from functools import partial
from pathlib import Path

import pytest
import stim

from qpunet.simulation.circuit import codes
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.errors import QpunetError
from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes, wait_until
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("workers")

SEEDS = itertools.count(7000)


@pytest.fixture
def start_worker(client, worker_file, tmp_path):
    site_module = Path(__file__).with_name("planted_faults.py").read_text()
    environment = {"FAULT_DIRECTORY": str(tmp_path)}
    yield lambda: RunningWorker(worker_file, site_module=site_module, environment=environment)
    wait_until(lambda: not client.get_cluster_status()["workers"])


def create_faulty_sweep(directory, **keys):
    directory.mkdir()
    return create_sweep(label=directory.name, seed=next(SEEDS), **{"shots": 8192} | keys)


def wait_for_results(client, sweep_id):
    """Return the final results. No count may fall on the way, and no plan may change."""
    rows = []

    def has_ended():
        results = client.get_results(sweep_id)
        rows.append(results["configurations"][0])
        return results["state"] not in ("queued", "running")

    wait_until(has_ended, timeout=600)
    for key in ("committed_shots", "errors"):
        assert [row[key] for row in rows] == sorted(row[key] for row in rows)
    assert all(row["plan"] in (None, rows[-1]["plan"]) for row in rows)
    return client.get_results(sweep_id)


def run_faulty_sweep(client, start_worker, sweep, is_excluded=True):
    """Return the results of `sweep`. A second worker starts if the first one is excluded."""
    with start_worker() as faulty:
        sweep_id = client.submit(sweep)
        if not is_excluded:
            results = wait_for_results(client, sweep_id)
            assert faulty.process.poll() is None
            return results
        wait_for_exclusion(client, faulty, sweep_id, "plan")
    with start_worker():
        return wait_for_results(client, sweep_id)


def has_exited_or_completed(client, worker, sweep_id):
    return worker.process.poll() or client.get_progress(sweep_id)["state"] == "completed"


def wait_for_exclusion(client, worker, sweep_id, result_name):
    wait_until(partial(has_exited_or_completed, client, worker, sweep_id), 600)
    assert worker.process.wait(60) == 3
    assert f"agree against its {result_name}" in worker.read_log()


def wait_for_reason(client, sweep_id, text):
    wait_until(lambda: text in str(client.get_progress(sweep_id)["configurations"][0]["reason"]))


@pytest.mark.parametrize("fault", ["wrong-shots", "wrong-tally"])
def test_wrong_batches_are_never_shown_and_their_worker_exits(
    client, start_worker, tmp_path, fault
):
    sweep = create_faulty_sweep(tmp_path / fault)
    sweep_id = client.submit(sweep)
    with start_worker() as faulty:
        wait_for_exclusion(client, faulty, sweep_id, "batch")
    [result] = client.get_results(sweep_id)["configurations"]
    assert (result["state"], result["committed_shots"], result["errors"]) == ("running", 0, 0)
    wait_for_reason(client, sweep_id, "waiting for a worker")
    with start_worker():
        assert get_outcomes(wait_for_results(client, sweep_id)) == compute_outcomes(sweep)
        repeated_id = client.submit(sweep)
        assert get_outcomes(wait_for_results(client, repeated_id)) == compute_outcomes(sweep)
    assert client.get_samples(sweep_id, 0, 0).unpack_bits().any()


@pytest.mark.parametrize(
    ("fault", "decoder"), [("wrong-tally", "relay-bp"), ("wrong-runs", "tesseract")]
)
def test_an_extras_decoder_is_audited_exactly(client, start_worker, tmp_path, fault, decoder):
    """The tally has one error too many. A correct worker's batches and runs must still pass."""
    circuit = {"generator": "repetition_code:memory", "distance": 3, "rounds": 2, "noise": 0.002}
    keys = {"circuit": circuit, "decoder": decoder, "estimate": {"precision": 2}}
    sweep_id = client.submit(sweep := create_faulty_sweep(tmp_path / fault, **keys))
    with start_worker() as faulty:
        poll = faulty.process.poll
        wait_until(lambda: poll() or client.get_progress(sweep_id)["state"] == "completed", 600)
        assert poll() == 3
    with start_worker() as correct:
        results = wait_for_results(client, sweep_id)
        assert correct.process.poll() is None
    assert get_outcomes(results) == compute_outcomes(sweep)
    assert results["configurations"][0]["estimate"]["state"] == "completed"


@pytest.mark.parametrize(
    "fault", ["halved-plan", "wrong-stream-key", "wrong-time-unit", "wrong-cut"]
)
def test_a_plan_that_only_its_worker_can_use_is_never_committed(
    client, start_worker, tmp_path, fault
):
    keys = {}
    if fault == "wrong-cut":  # No other test shares a search for this circuit.
        circuit = {"generator": "surface_code:rotated_memory_x", "distance": 3, "rounds": 2}
        keys["circuit"] = circuit | {"noise": 0.0021}
    sweep = create_faulty_sweep(tmp_path / fault, **keys)
    results = run_faulty_sweep(
        client,
        start_worker,
        sweep,
    )
    assert get_outcomes(results) == compute_outcomes(sweep)
    assert results["configurations"][0]["plan"]["sum_unit_s"] != 0.5
    assert client.get_samples(results["sweep_id"], 0, 0).unpack_bits().any()


@pytest.mark.parametrize("fault", ["wrong-gate-count", "wrong-decoder-name", "wrong-batch-size"])
def test_a_plan_with_a_wrong_figure_is_never_committed(client, start_worker, tmp_path, fault):
    sweep = create_faulty_sweep(tmp_path / fault, batch_size=None)
    results = run_faulty_sweep(client, start_worker, sweep)
    [result], [configuration] = results["configurations"], sweep.configurations
    expected = compile_configuration(configuration, None).summary
    for key in ("remote_gate_count", "decoder"):
        assert result[key] == expected[key]
    batch_count = -(-configuration.shots // expected["batch_size"])
    assert (result["state"], result["committed_batches"]) == ("completed", batch_count)


@pytest.mark.parametrize("fault", ["wrong-partition", "wrong-prediction", "wrong-alternatives"])
def test_a_plan_with_a_wrong_list_or_table_is_never_committed(
    client, start_worker, tmp_path, fault
):
    keys = {}
    if fault == "wrong-alternatives":  # The plan of no other test replaces its search.
        keys["circuit"] = {
            "generator": "surface_code:rotated_memory_x",
            "distance": 3,
            "noise": 0.0023,
        }
    sweep = create_faulty_sweep(tmp_path / fault, **keys)
    results = run_faulty_sweep(client, start_worker, sweep, is_excluded=fault == "wrong-partition")
    expected = compile_configuration(sweep.configurations[0], None).summary
    for key in ("partition", "predicted", "alternatives"):
        assert results["configurations"][0]["plan"][key] == expected[key]


def test_a_wrong_plan_whose_batches_are_all_reused_is_never_committed(
    client, start_worker, tmp_path
):
    seed = next(SEEDS)
    for name in ("correct", "wrong-ebit-count"):
        (tmp_path / name).mkdir()
    with start_worker():
        sweep = create_sweep(label="correct", seed=seed)
        [expected] = wait_for_results(client, client.submit(sweep))["configurations"]
    sweep = create_sweep(label="wrong-ebit-count", seed=seed, budget={"max_ebits": 10**6})
    with start_worker() as faulty:
        sweep_id = client.submit(sweep)
        wait_for_exclusion(client, faulty, sweep_id, "plan")
    with start_worker():
        [result] = wait_for_results(client, sweep_id)["configurations"]
    for key in ("ebits_per_shot", "errors", "outcome_digest"):
        assert result[key] == expected[key]


def test_wrong_runs_are_never_published(client, start_worker, tmp_path):
    sweep = create_faulty_sweep(tmp_path / "wrong-runs", estimate={"precision": 2})
    sweep_id = client.submit(sweep)
    with start_worker() as faulty:
        assert faulty.process.wait(600) == 3
    assert client.get_results(sweep_id)["configurations"][0]["estimate"]["run_count"] == 0
    wait_for_reason(client, sweep_id, "its estimate is waiting for a worker")
    with start_worker():
        [result] = wait_for_results(client, sweep_id)["configurations"]
    assert result["estimate"]["state"] == "completed"


@pytest.mark.parametrize("fault", ["wrong-late-batch", "wrong-first-batch"])
def test_two_workers_that_differ_fail_no_configuration(client, start_worker, tmp_path, fault):
    """Both workers report one batch, while the sweep's other batch is withheld."""
    directory = tmp_path / fault
    sweep = create_faulty_sweep(directory)
    sweep_id = client.submit(sweep)
    with start_worker() as first:
        wait_until(lambda: list(directory.glob("held-*")), timeout=600)
        with start_worker() as second:
            faulty, correct = (first, second) if fault == "wrong-late-batch" else (second, first)
            if faulty is first:
                [batch] = wait_until(lambda: client.list_batches(sweep_id, 0), timeout=600)
                (directory / f"release-{batch['batch']}").touch()
            assert faulty.process.wait(600) == 3
            (directory / "release-all").touch()
            results = wait_for_results(client, sweep_id)
            assert get_outcomes(results) == compute_outcomes(sweep)
            assert not results["configurations"][0]["disputed"] and correct.process.poll() is None


WRONG_MODEL_SITE = """
import sys
if "qpunet.compute.worker.subprocess_main" in sys.orig_argv:
    from qpunet.simulation.pipeline import compilation
    build_model = compilation.build_decoder_model

    def build_wrong_model(name, circuit, *arguments, **options):
        model = build_model(name, circuit, *arguments, **options)
        if len(circuit.detectors) == 8 * 30:  # The circuit of the admission has another size.
            model |= {key: 0 * model[key] for key in model if "observables" in key}
        return model

    compilation.build_decoder_model = build_wrong_model
"""


def run_with_wrong_model(client, worker_file, sweep):
    with RunningWorker(worker_file, site_module=WRONG_MODEL_SITE) as faulty:
        wait_for_exclusion(client, faulty, sweep_id := client.submit(sweep), "plan")
    with RunningWorker(worker_file):
        results = wait_for_results(client, sweep_id)
    wait_until(lambda: not client.get_cluster_status()["workers"])
    return results


def test_a_wrong_decoder_model_is_never_committed(client, worker_file):
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 3, "rounds": 30}
    sweep = create_sweep(seed=next(SEEDS), circuit=circuit | {"noise": 0.002})
    assert get_outcomes(run_with_wrong_model(client, worker_file, sweep)) == compute_outcomes(sweep)


def test_a_cancelled_configuration_keeps_nothing_of_a_faulty_worker(client, start_worker, tmp_path):
    sweep = create_faulty_sweep(directory := tmp_path / "wrong-tally", shots=10**8)
    with start_worker():
        sweep_id = client.submit(sweep)
        wait_until(lambda: list(directory.glob("reported-*")), timeout=600)
        client.cancel(sweep_id)
        [result] = wait_for_results(client, sweep_id)["configurations"]
    assert (result["state"], result["committed_shots"], result["errors"]) == ("cancelled", 0, 0)


def test_audits_of_all_results_find_one_wrong_batch(client, worker_file, start_worker, tmp_path):
    worker_file.unlink()
    client.create_worker_file(worker_file, audit="all")
    sweep = create_faulty_sweep(tmp_path / "one-wrong-batch", shots=32 * 512, batch_size=512)
    with start_worker() as faulty:
        wait_for_exclusion(client, faulty, sweep_id := client.submit(sweep), "batch")
    with start_worker():
        assert get_outcomes(wait_for_results(client, sweep_id)) == compute_outcomes(sweep)


def test_an_exclusion_disputes_only_the_wrong_results_of_its_worker(client, start_worker, tmp_path):
    """An audit repeats the wrong batch in some attempts, and then excludes the worker too early."""
    keys = {"shots": 32 * 512, "batch_size": 512}
    for _ in range(30):
        for name in ("no-fault", "one-wrong-batch"):
            shutil.rmtree(tmp_path / name, ignore_errors=True)
        with start_worker() as faulty:
            right_id = client.submit(create_faulty_sweep(tmp_path / "no-fault", **keys))
            wait_for_results(client, right_id)
            wrong_id = client.submit(create_faulty_sweep(tmp_path / "one-wrong-batch", **keys))
            wait_until(partial(has_exited_or_completed, client, faulty, wrong_id), 600)
            if faulty.process.poll() is None:
                outcomes = get_outcomes(client.get_results(wrong_id))
                last_id = client.submit(create_faulty_sweep(tmp_path / "wrong-tally"))
                wait_for_exclusion(client, faulty, last_id, "batch")
                client.cancel(last_id)
                break
        client.cancel(wrong_id)
    wait_until(lambda: client.get_results(wrong_id)["configurations"][0]["disputed"], 600)
    results = client.get_results(wrong_id)
    assert "does not reproduce a faulty worker's" in results["configurations"][0]["reason"]
    assert get_outcomes(results) == outcomes
    assert not client.get_results(right_id)["configurations"][0]["disputed"]


def test_a_replay_disputes_a_batch_that_no_audit_repeated(client, start_worker, tmp_path):
    """An audit repeats the wrong batch in some attempts, and then excludes the worker."""
    for _ in range(30):
        directory = tmp_path / "one-wrong-batch"
        shutil.rmtree(directory, ignore_errors=True)
        sweep = create_faulty_sweep(directory, shots=32 * 512, batch_size=512)
        with start_worker() as faulty:
            sweep_id = client.submit(sweep)
            wait_until(partial(has_exited_or_completed, client, faulty, sweep_id), 600)
        if client.get_progress(sweep_id)["state"] == "completed":
            break
        client.cancel(sweep_id)
    outcomes = get_outcomes(client.get_results(sweep_id))
    assert outcomes[0]["state"] == "completed" and outcomes != compute_outcomes(sweep)
    with pytest.raises(QpunetError, match="the replay of batch 2 has digest"):
        client.get_samples(sweep_id, 0, 2)
    results = client.get_results(sweep_id)
    assert results["configurations"][0]["disputed"] and get_outcomes(results) == outcomes


def test_a_wrong_model_of_another_decoder_than_matching_is_never_committed(client, worker_file):
    circuit = {"generator": "surface_code:rotated_memory_z", "distance": 3, "rounds": 30}
    keys = {"circuit": circuit | {"noise": 0.002}, "decoder": "bp-ensemble", "shots": 512}
    sweep = create_sweep(seed=next(SEEDS), **keys)
    assert get_outcomes(run_with_wrong_model(client, worker_file, sweep)) == compute_outcomes(sweep)


OTHER_STIM_SITE = """
import sys
if "qpunet.compute.worker.subprocess_main" in sys.orig_argv:
    from qpunet.simulation.decoding import models
    build_model = models.build_chromobius_model

    def build_other_model(text):
        model = build_model(text)
        return model | {"defect_count": model["defect_count"] * (1 + 1e-15)}

    models.build_chromobius_model = build_other_model
"""


def test_a_model_that_no_other_machine_builds_is_never_committed(client, worker_file):
    circuit = stim.Circuit(codes.generate_code_memory(codes.build_color_code(3), 2, 0.008))
    sweep = create_sweep(seed=next(SEEDS), circuit=circuit, decoder="chromobius", shots=10)
    with RunningWorker(worker_file, site_module=OTHER_STIM_SITE) as worker:
        outcomes = get_outcomes(wait_for_results(client, sweep_id := client.submit(sweep)))
        assert worker.process.poll() is None
    with RunningWorker(worker_file):
        client.estimate(sweep_id, precision=2)
        results = wait_for_results(client, sweep_id)
    wait_until(lambda: not client.get_cluster_status()["workers"])
    estimate = results["configurations"][0]["estimate"]
    assert estimate["state"] == "completed" and not results["successor_ids"]
    assert get_outcomes(results) == outcomes


SHARED_FAULT_SITE = """
import os, socket, sys
socket.gethostname = lambda: os.environ["WORKER_HOSTNAME"]
if "worker" in sys.orig_argv and os.environ["WORKER_HOSTNAME"].startswith("faulty"):
    from msgspec.structs import replace
    from qpunet.compute.worker.batch_groups import BatchSequence
    run_batch = BatchSequence.run_batch

    async def run_wrong_batch(*arguments):
        result = await run_batch(*arguments)
        return replace(result, tally=replace(result.tally, errors=result.tally.errors + 1))

    BatchSequence.run_batch = run_wrong_batch
"""


def start_named_worker(worker_file, hostname):
    environment = {"WORKER_HOSTNAME": hostname}
    return RunningWorker(worker_file, site_module=SHARED_FAULT_SITE, environment=environment)


def test_workers_of_two_hostnames_do_not_confirm_their_shared_fault(client, worker_file):
    sweep = create_sweep(shots=4096, sweep={"seed": list(itertools.islice(SEEDS, 16))})
    start = partial(start_named_worker, worker_file)
    with start("correct-a") as first, start("correct-b") as second:
        for worker in (first, second):
            worker.wait_until_connected(client)
        # This uses up the audit that each host takes once a minute.
        results = wait_for_results(client, client.submit(sweep))
    assert get_outcomes(results) == compute_outcomes(sweep)
    sweep = create_sweep(shots=4096, sweep={"seed": list(itertools.islice(SEEDS, 8))})
    with start("faulty-a") as first, start("faulty-b") as second:
        for worker in (first, second):
            worker.wait_until_connected(client)
        sweep_id = client.submit(sweep)
        wait_until(
            lambda: (
                3 in (first.process.poll(), second.process.poll())
                or client.get_progress(sweep_id)["state"] == "completed"
            )
        )
        assert not client.get_progress(sweep_id)["committed_shots"]
    with start("correct-a"), start("correct-b"):
        results = wait_for_results(client, sweep_id)
    wait_until(lambda: not client.get_cluster_status()["workers"])
    assert get_outcomes(results) == compute_outcomes(sweep)
