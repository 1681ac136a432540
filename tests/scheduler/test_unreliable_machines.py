"""Slow, paused, failing and unsuitable machines, and users whose units are very long."""

import random

import pytest

from qpunet.control.scheduler.work import WorkTraits
from qpunet.spec.states import SupersessionCause
from qpunet.support.leases.reports import Availability
from tests.support.scheduling import Simulation


def create_cluster(host_count, worker_count, **options):
    simulation = Simulation(host_count, hosts_per_machine=1, core_count=2)
    if not host_count:
        simulation.add_machine(1, is_computing=False)
    workers = [simulation.add_machine(2, is_worker=True, **options) for _ in range(worker_count)]
    return simulation, workers


def get_wait_reasons(simulation):
    return list(simulation.scheduler.get_status(simulation.now).wait_reasons.values())


@pytest.mark.parametrize("slow_user_count", [1, 3])
@pytest.mark.parametrize("predicted_fraction", [0, 1])
@pytest.mark.parametrize("batch_bytes", [0, 12])
def test_a_user_gets_a_share_beside_batches_of_an_hour(
    slow_user_count, predicted_fraction, batch_bytes
):
    simulation = Simulation()
    options = {"predicted_fraction": predicted_fraction, "batch_bytes": batch_bytes}
    for index in range(slow_user_count):
        simulation.submit(f"slow-{index}", 1, 100, 3600, 1, **options)
    simulation.run(60)
    charged_seconds = simulation.scheduler.get_status(simulation.now).cpu_seconds
    assert sum(charged_seconds.values()) > 0.95 * simulation.cpu_seconds.total()
    jobs = simulation.submit("ada", 6, 8, 0.4, 0.8, batch_bytes=batch_bytes)  # 3 s of all cores.
    simulation.run(1.5 * 3 * (1 + slow_user_count))
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("batch_seconds", [6, 30])
def test_users_do_not_revoke_each_others_leases_for_memory_in_turn(batch_seconds):
    simulation = Simulation(2, hosts_per_machine=1, core_count=1, oversubscription=2)
    traits = WorkTraits("family")
    for user in "abcdef":
        simulation.submit(
            user, 3, 100, batch_seconds, 1, batch_bytes=39, traits=traits, timeline="t"
        )
    simulation.run(1500)
    batch_count = sum(len(job.committed) for job in simulation.jobs.values())
    assert simulation.timeline_count < batch_count
    assert batch_count * batch_seconds > 0.9 * simulation.cpu_seconds.total()


@pytest.mark.parametrize("speed", [0, 0.1])
def test_a_slow_or_hung_machine_does_not_keep_the_last_batches(speed):
    simulation, workers = create_cluster(0, 4)
    [job] = simulation.submit("ada", 1, 40, batch_seconds=4, compile_seconds=2)
    simulation.run(12)
    assert workers[0].leases
    workers[0].speed = speed
    simulation.run(22)
    assert job.finished_at


@pytest.mark.parametrize(
    ("batch_count", "compile_seconds", "hang_time"), [(3, 1, 5), (10, 4, 8), (10, 1, 8)]
)
def test_a_hung_machine_does_not_keep_unleased_work(batch_count, compile_seconds, hang_time):
    simulation, [worker] = create_cluster(0, 1)
    simulation.submit("ada", 1, 10_000, batch_seconds=1, compile_seconds=1)
    jobs = simulation.submit("ada", 4, batch_count, 0.1, compile_seconds)
    simulation.run(hang_time)
    worker.speed = 0
    simulation.add_machine(2, is_worker=True)
    simulation.run(600)
    assert all(job.finished_at for job in jobs)


def test_a_hung_lease_is_repeated_on_a_full_cluster():
    simulation, workers = create_cluster(0, 2)
    jobs = simulation.submit("ada", 4, 10, batch_seconds=1, compile_seconds=1)
    simulation.run(3)
    simulation.submit("bob", 100, 100, batch_seconds=1, compile_seconds=1)
    workers[0].speed = 0
    simulation.run(150)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("host_count", [0, 1])
@pytest.mark.parametrize("cause", ["failed", "refused", "unsupported", "transient"])
def test_bad_workers_end_no_configuration(host_count, cause):
    simulation, workers = create_cluster(host_count, 3)
    for worker in workers[: 2 + host_count]:
        worker.failure = lambda _: (cause, "a local defect")
    jobs = simulation.submit("ada", 20, 4, 0.5, 0.5, traits=WorkTraits("family", "search"))
    simulation.run_until_idle(timeout=200)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("cause", ["failed", "refused"])
def test_a_configuration_that_every_worker_fails_waits_for_a_good_one(cause):
    simulation, workers = create_cluster(0, 3)
    for worker in workers:
        worker.failure = lambda _: (cause, "a local defect")
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(10)
    assert len(job.committed) == 1  # The host has checked the workers' failures.
    [reason] = get_wait_reasons(simulation)
    assert "a local defect" in reason
    simulation.add_machine(2, is_worker=True)
    simulation.run(5)
    assert job.finished_at


@pytest.mark.parametrize(("host_count", "worker_count"), [(1, 0), (1, 20), (0, 20), (0, 1)])
@pytest.mark.parametrize("cause", ["failed", "refused"])
def test_a_configuration_that_fails_everywhere_ends(host_count, worker_count, cause):
    simulation, _ = create_cluster(host_count, worker_count)
    bad, good = simulation.submit("ada", 2, 4, 0.5, 0.5, traits=WorkTraits("family"))
    for [executor] in simulation.machines.values():
        executor.failure = lambda job: (cause, "the reason") if job is bad else None
    simulation.run(6)
    assert bad.verdict == (cause, "the reason")
    assert good.finished_at


@pytest.mark.parametrize("worker_count", [1, 2, 20])
def test_a_batch_that_fails_everywhere_ends_without_a_computing_host(worker_count):
    simulation, _ = create_cluster(0, worker_count)
    [job] = simulation.submit("ada", 1, 1000, 0.5, 0.5)
    simulation.run(2)
    for [executor] in simulation.machines.values():
        executor.run_failure = "failed", "the decoder raised"
    simulation.run(20)
    assert job.verdict == ("failed", "the decoder raised")


@pytest.mark.parametrize(("host_count", "worker_count"), [(1, 1), (1, 2), (0, 2), (0, 50)])
@pytest.mark.parametrize("cause", ["failed", "refused"])
def test_workers_end_what_no_host_can_run_once_they_repeat_a_failure(
    host_count, worker_count, cause
):
    simulation, workers = create_cluster(host_count, worker_count, decoders=["tesseract"])
    [host], *_ = simulation.machines.values()
    host.failure, attempts = lambda _: ("unsupported", "it is not installed"), []
    for worker in workers:
        worker.failure = lambda job: attempts.append(job) or (cause, "the budget")
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    simulation.run(30)
    assert job.verdict == (cause, "the budget") and 2 <= len(attempts) <= 9


def test_a_workers_retry_delay_starts_again_after_a_result():
    simulation, [worker] = create_cluster(0, 1)
    [job] = simulation.submit("ada", 1, 10**5, 0.5, 0.5)
    for _ in range(10):
        batch_count = len(job.committed)
        simulation.run(4)
        assert len(job.committed) > batch_count
        worker.run_failure = "transient", "the cache was emptied"
        simulation.run(1)
        worker.run_failure = None


@pytest.mark.parametrize("job_count", [1, 40])
def test_lost_batches_run_first(job_count):
    simulation, workers = create_cluster(0, 4)
    for user in ("ada", "bob", "eve"):
        simulation.submit(user, job_count, 10**4, batch_seconds=1, compile_seconds=0.5)
    simulation.run(30)
    lost_batches = [
        (simulation.jobs[key], index)
        for worker in workers[1:]
        for lease in worker.leases.values()
        for key in lease.assignment.keys
        for index in lease.assignment.indices
    ]
    for worker in workers[1:]:
        simulation.disconnect(worker)
    simulation.run(3 + len(lost_batches))
    assert lost_batches and all(job.committed[index] for job, index in lost_batches)


def test_a_full_machine_starts_lost_batches_beside_its_long_leases():
    simulation, workers = create_cluster(0, 2)
    jobs = simulation.submit("ada", 2, 10**4, batch_seconds=15, compile_seconds=0.5)
    simulation.run(18)
    lost = {(x.assignment.keys, x.assignment.indices) for x in workers[1].leases.values()}
    simulation.disconnect(workers[1])
    simulation.run(4)
    assert all(job.has_plan for job in jobs)
    assert lost & {(x.assignment.keys, x.assignment.indices) for x in workers[0].leases.values()}


def test_a_configuration_waits_for_a_worker_with_its_decoder():
    simulation, _ = create_cluster(0, 2)
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    [other] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(5)
    assert other.finished_at and not job.has_plan
    [reason] = get_wait_reasons(simulation)
    assert 'decoder "tesseract" is not installed' in reason
    simulation.add_machine(2, is_worker=True, decoders=["tesseract"])
    simulation.run(5)
    assert job.finished_at


def test_a_configuration_never_mixes_decoder_versions():
    simulation, [first] = create_cluster(0, 1, decoders=["tesseract"])
    [job] = simulation.submit("ada", 1, 1000, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    simulation.run(5)
    simulation.add_machine(2, is_worker=True, decoders=["tesseract"], decoder_version="2")
    simulation.run(40)
    simulation.disconnect(first)
    simulation.run(20)
    assert len(simulation.compile_counts) == 1 and not job.verdict
    simulation.run(15)
    assert job.verdict == SupersessionCause.DECODER_CHANGED


def test_a_plan_whose_model_no_machine_rebuilds_is_superseded():
    simulation, _ = create_cluster(1, 1)
    [job] = simulation.submit("ada", 1, 1000, 0.5, 0.5)
    simulation.run(5)
    for [executor] in simulation.machines.values():
        executor.run_failure = "unsupported", "it builds another model", 0, True
    simulation.run(40)
    assert job.verdict == SupersessionCause.PLAN_UNUSABLE


def test_an_uninstalled_decoder_makes_no_plan_obsolete():
    simulation, [worker] = create_cluster(0, 1, decoders=["tesseract"])
    [job] = simulation.submit("ada", 1, 1000, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    simulation.run(5)
    simulation.disconnect(worker)
    simulation.add_machine(2, is_worker=True)
    simulation.run(60)
    [reason] = get_wait_reasons(simulation)
    assert 'decoder "tesseract" 1 is not installed' in reason and not job.verdict


def test_an_endless_compilation_is_repeated():
    simulation, [worker] = create_cluster(0, 1)
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(0.1)
    [lease] = worker.leases.values()
    lease.seconds = 1e9
    simulation.add_machine(2, is_worker=True)
    simulation.run(60)
    assert job.finished_at


def test_a_drained_host_confirms_a_workers_refusal():
    simulation, [worker] = create_cluster(1, 1)
    [host], _ = simulation.machines.values()
    simulation.scheduler.handle_event(host.info.name, 0, Availability(False, False), 0)
    host.failure = worker.failure = lambda _: ("refused", "the budget")
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(5)
    assert job.verdict == ("refused", "the budget")


def test_a_configuration_waits_for_a_worker_with_enough_memory():
    simulation, workers = create_cluster(0, 10)
    attempts = []
    for worker in workers:
        worker.failure = lambda job: attempts.append(job) or ("unsupported", "it needs 200 B", 200)
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(10)
    assert len(attempts) == 1
    [reason] = get_wait_reasons(simulation)
    assert "it needs 200 B" in reason
    simulation.add_machine(2, is_worker=True, memory_bytes=200)
    simulation.run(5)
    assert job.finished_at


def test_what_no_host_supports_fails_if_no_machine_can_join():
    simulation, _ = create_cluster(2, 0)
    simulation.may_gain_machines = False
    for [executor] in simulation.machines.values():
        executor.failure = lambda _: ("unsupported", "it needs 200 B", 200)
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(5)
    assert job.verdict == ("failed", "it needs 200 B")


def test_the_queued_cpu_time_is_about_what_the_work_then_takes():
    simulation = Simulation()
    simulation.submit("ada", 40, 20, batch_seconds=1, compile_seconds=1)
    simulation.run(10)
    queued_seconds = simulation.scheduler.get_status(simulation.now).queued_cpu_seconds
    simulation.cpu_seconds.clear()
    simulation.run_until_idle(timeout=200)
    assert queued_seconds == pytest.approx(simulation.cpu_seconds.total(), rel=0.15)
    assert simulation.scheduler.get_status(simulation.now).queued_cpu_seconds == 0


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("user", ["ada", "bob"])
def test_a_failing_sweep_suspends_no_worker_for_other_sweeps(worker_count, user):
    simulation, workers = create_cluster(0, worker_count)
    [healthy] = simulation.submit("ada", 1, 10**5, batch_seconds=8, compile_seconds=1)
    simulation.run(10)
    for worker in workers:
        worker.failure = lambda job: None if job is healthy else ("failed", "the plug-in raised")
    simulation.submit(user, 120, 4, 0.1, 0.1, traits=WorkTraits("family"))
    for _ in range(5):
        batch_count = len(healthy.committed)
        simulation.run(20)
        assert len(healthy.committed) >= batch_count + 2  # Half of one worker's cores give 2.5.


def test_a_worker_that_fails_everything_gets_little_of_a_sweep():
    simulation, workers = create_cluster(0, 2)
    attempts = []
    workers[0].failure = lambda job: attempts.append(job) or ("failed", "a local defect")
    simulation.submit("ada", 300, 4, batch_seconds=5, compile_seconds=0.1)
    simulation.run(100)
    assert len(attempts) < 30


@pytest.mark.parametrize("core_count", [3, 16])
@pytest.mark.parametrize("slow_user_count", [1, 3])
def test_a_user_gets_a_share_beside_compilations_of_an_hour(core_count, slow_user_count):
    simulation = Simulation(hosts_per_machine=1, core_count=core_count)
    for index in range(slow_user_count):
        simulation.submit(f"slow-{index}", 2 * core_count, 100, 1, compile_seconds=3600)
        simulation.run(20)
    jobs = simulation.submit("ada", 10 * core_count, 1, 0.5, 1.5)  # 20 s of all cores.
    simulation.run(2 * 20 * (1 + slow_user_count))
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize(("host_count", "worker_count"), [(1, 0), (0, 1)])
@pytest.mark.parametrize("start_time", [0, 5])
def test_repeated_transient_failures_show_their_reason(host_count, worker_count, start_time):
    simulation, _ = create_cluster(host_count, worker_count)
    [job] = simulation.submit("ada", 1, 10**4, 0.5, 0.5)
    simulation.run(start_time)
    *_, [executor] = simulation.machines.values()
    executor.failure = lambda _: ("transient", "No space left on device")
    simulation.run(20)
    [reason] = get_wait_reasons(simulation)
    assert "No space left on device" in reason
    executor.failure, batch_count = None, len(job.committed)
    simulation.run(70)
    assert len(job.committed) > batch_count and not get_wait_reasons(simulation)


@pytest.mark.parametrize(("slowdown", "run_count"), [(1, 1), (1.2, 1), (2, 2), (3, 2)])
def test_the_last_batch_of_a_twice_slower_processor_is_repeated(slowdown, run_count):
    simulation, _ = create_cluster(0, 0)
    worker = simulation.add_machine(1, is_worker=True)
    [job] = simulation.submit(
        "ada", 1, 1, batch_seconds=200, compile_seconds=1, predicted_fraction=1
    )
    simulation.run(5)
    [lease] = worker.leases.values()
    lease.seconds *= slowdown
    simulation.add_machine(1, is_worker=True)
    simulation.run_until_idle(timeout=600)
    assert job.finished_at < 250 and simulation.timeline_count == run_count


def create_small_host(simulation):
    """Return a host that lacks the memory for every job of one batch."""
    host = simulation.add_machine(2)
    host.failure = lambda job: (
        ("unsupported", "it needs 200 B", 200) if job.batch_count == 1 else None
    )
    return host


@pytest.mark.parametrize("waiting_count", [10, 50])
def test_sweeps_that_wait_for_a_larger_machine_block_no_other_sweep(waiting_count):
    create_small_host(simulation := Simulation(0))
    simulation.submit("ada", 1, 1, 0.1, 0.1)
    jobs = simulation.submit("ada", 20, 4, 0.1, 0.1)
    for _ in range(waiting_count):
        simulation.submit("ada", 1, 1, 0.1, 0.1)
    simulation.run(60)
    assert all(job.finished_at for job in jobs)


def test_a_configuration_that_only_a_drained_host_may_run_has_a_reason():
    create_small_host(simulation := Simulation(0))
    drained = simulation.add_machine(2)
    simulation.scheduler.handle_event(drained.info.name, 0, Availability(False, False), 0)
    simulation.submit("ada", 1, 1, 0.1, 0.1)
    simulation.run(10)
    [reason] = get_wait_reasons(simulation)
    assert "it needs 200 B; a drained or starting host" in reason


def test_running_work_has_a_reason_while_every_machine_is_drained():
    simulation = Simulation(0)
    host = simulation.add_machine(2)
    simulation.submit("ada", 1, 100, 1, 0.1)
    simulation.run(3)
    [key] = simulation.jobs
    for accepts_leases, expected in ((False, "drained"), (True, None)):
        event = Availability(accepts_leases, accepts_leases)
        simulation.scheduler.handle_event(host.info.name, 0, event, simulation.now)
        reason = simulation.scheduler.get_status(simulation.now).get_wait_reason(key, False)
        assert reason is expected or expected in reason


def test_a_worker_that_has_no_successor_serves_a_user_without_programs():
    simulation, workers = create_cluster(0, 3)
    simulation.submit("ada", 1, 10_000, batch_seconds=1, compile_seconds=1)
    simulation.run(5)
    for worker in workers[1:]:
        simulation.disconnect(worker)
    jobs = simulation.submit("bob", 2, 4, batch_seconds=1, compile_seconds=1)
    simulation.run(30)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("seed", range(4))
def test_only_the_first_sweeps_wait_for_a_hung_workers_timeout(seed):
    generator, simulation = random.Random(seed), Simulation(machine_count=0)
    hung, _ = (simulation.add_machine(1, is_worker=True) for _ in range(2))
    hung.speed, latest_jobs = 0, {}
    for step in range(3000):
        for user in "abc":
            if all(job.finished_at for job in latest_jobs.get(user, ())):
                options = {"traits": WorkTraits(f"{user}{step}", f"{user}{step}"), "timeline": "t"}
                latest_jobs[user] = simulation.submit(
                    user, generator.choice([1, 2]), generator.choice([1, 8]), 0.3, 1, **options
                )
        simulation.run(0.1)
    for job in simulation.jobs.values():
        timeout_count = 1 if job.submitted_at > 30 else 2
        assert (job.finished_at or simulation.now) < job.submitted_at + 30 * timeout_count
