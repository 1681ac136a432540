"""Deletion on a real cluster, through HTTP, the client and the command line."""

import json

import pytest

from qpunet import QpunetError, SweepDeletedError
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, get_outcomes, wait_until
from tests.support.commands import run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")


def get_storage(client, name):
    rows = [row for row in client.get_cluster_status()["users"] if row["user"] == name]
    return (rows[0]["stored_sweep_count"], rows[0]["stored_bytes"]) if rows else (0, 0)


def test_a_deleted_sweep_is_gone_from_every_host_and_its_copies_stay(shared_cluster):
    name, client = shared_cluster.add_user()
    sweep = create_sweep(seed=4401)
    source = client.wait_for_results(client.submit(sweep, idempotency_key="key"))
    copy = shared_cluster.client.run(sweep)
    assert copy.configurations[0]["reused_shots"] == 10_001
    wait_until(lambda: get_storage(client, name) > (1, 2000))
    assert client.delete(source.sweep_id)["sweep_id"] == source.sweep_id
    assert client.delete(source.sweep_id)["freed_bytes"] == 0
    path = f"/v1/sweeps/{source.sweep_id}"
    for session in map(shared_cluster.open_session, range(3)):
        for suffix in ("", "/progress", "/download", "/configurations/0/batches"):
            assert session.get(path + suffix).status_code == 410
        for suffix in ("/cancel", "/rerun", "/estimate"):
            assert session.post(path + suffix).status_code == 410
        assert session.get("/v1/merge", params={"sweep": source.sweep_id}).status_code == 410
    with pytest.raises(SweepDeletedError, match=source.sweep_id):
        client.submit(sweep, idempotency_key="key")
    assert (client.list_sweeps(user=name), get_storage(client, name)) == ([], (0, 0))
    assert client.get_results(copy.sweep_id) == copy
    client.get_samples(copy.sweep_id, 0, 2)  # The host compares the replay with its digest.
    assert get_outcomes(client.run(sweep)) == get_outcomes(copy)


def test_retry_of_a_rerun_gets_its_sweep_after_the_source_is_deleted(shared_cluster):
    _, client = shared_cluster.add_user()
    source_id, other_id = (client.run(create_sweep(seed=seed)).sweep_id for seed in (4471, 4472))
    rerun_id = client.rerun(source_id, idempotency_key="key")
    client.delete(source_id)
    client.delete(other_id)
    assert client.rerun(source_id, idempotency_key="key") == rerun_id
    for sweep_id, key in [(other_id, "key"), (source_id, "other key")]:
        with pytest.raises(SweepDeletedError, match=sweep_id):
            client.rerun(sweep_id, idempotency_key=key)


def test_only_the_owner_or_an_administrator_deletes_an_ended_sweep(shared_cluster):
    (_, owner), (_, other) = shared_cluster.add_user(), shared_cluster.add_user()
    sweep_id = owner.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=65_536))
    with pytest.raises(QpunetError, match=f"run `qpunet cancel {sweep_id}` first"):
        owner.delete(sweep_id)
    owner.cancel(sweep_id)
    session = shared_cluster.open_session(token=other.settings.token)
    assert session.delete(f"/v1/sweeps/{sweep_id}").status_code == 403
    assert [session.delete(f"/v1/sweeps/{x}").status_code for x in ("x", "0" * 16)] == [404] * 2
    assert owner.get_progress(sweep_id)["state"] == "cancelled"
    shared_cluster.client.delete(sweep_id)
    with pytest.raises(SweepDeletedError):
        owner.get_progress(sweep_id)


def test_the_command_needs_confirmation_and_continues_after_an_error(shared_cluster):
    client, config = shared_cluster.client, shared_cluster.directory.client_file
    sweep_id = client.run(create_sweep(shots=1)).sweep_id
    assert "--yes" in run_qpunet("delete", sweep_id, config=config, expected_code=2).stderr
    client.get_progress(sweep_id)
    arguments = "delete", "unknown", sweep_id, "--yes", "--format", "json"
    process = run_qpunet(*arguments, config=config, expected_code=1)
    assert [row["sweep_id"] for row in json.loads(process.stdout)["deleted"]] == [sweep_id]
    assert "no sweep has ID 'unknown'" in process.stderr
    assert "stored sweeps" in run_qpunet("cluster", "status", config=config).stdout


def test_run_repeats_a_deleted_sweep_and_forgets_its_record(shared_cluster, tmp_path):
    config, output = shared_cluster.directory.client_file, tmp_path / "output"
    (path := tmp_path / "sweep.toml").write_text(
        'shots = 100\n[circuit]\ngenerator = "repetition_code:memory"\ndistance = 3\nrounds = 2\n'
        "[network]\nqpu_count = 2\n"
    )
    sweep_ids = []
    for _ in range(2):
        process = run_qpunet("run", path, "-o", output, "--format", "json", config=config)
        assert not list(output.glob(".runs/*.sweep"))
        sweep_ids.append(json.loads(process.stdout)["sweep_id"])
        shared_cluster.client.delete(sweep_ids[-1])
        (output / ".runs" / f"{sweep_ids[-1]}.sweep").write_bytes(bytes(path))  # As after Ctrl-C.
    assert len(set(sweep_ids)) == 2
