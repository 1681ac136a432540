"""Priorities, tags, filters and downloads on a real cluster, through every interface."""

import datetime
import json
import math
import time

import pytest
import stim

from qpunet import InvalidInputError, QpunetError, Sweep
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until
from tests.support.commands import read_json_output, run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")

MARKUP = '<b>[red]"é",=1&a'


def test_filters_find_sweeps(shared_cluster):
    user, client = shared_cluster.add_user()
    first = client.submit(create_sweep(name="Alpha one", shots=1), tags=["Paper", MARKUP])
    client.wait_for_results(first)
    between = time.time()
    second = client.submit(
        create_sweep(name="paper", shots=ENDLESS_SHOTS, batch_size=None), tags=" paper-2 "
    )
    client.cancel(second)
    assert client.get_progress(first)["tags"] == [MARKUP, "Paper"]
    for filters, expected_ids in [
        ({"tags": "paper"}, [first]),
        ({"tags": ["paper", MARKUP]}, [first]),
        ({"tags": ["paper", "paper-2"]}, []),
        ({"name": "A O"}, [first]),
        ({"name": "paper"}, [second]),
        ({"state": "Cancelled"}, [second]),
        ({"state": ["completed", "cancelled"], "limit": 1}, [second]),
        ({"since": between}, [second]),
        ({"since": datetime.datetime.fromtimestamp(between)}, [second]),
        ({"since": "1d"}, [second, first]),
        ({"since": "1970-01-02"}, [second, first]),
        ({"since": "2999-01-01"}, []),
    ]:
        sweeps = client.list_sweeps(user=user.upper(), **filters)
        assert [sweep["sweep_id"] for sweep in sweeps] == expected_ids, filters
    options = "--user", user, "--tag", MARKUP, "--state", "completed", "--since", "1h"
    text = run_qpunet("list", *options, config=shared_cluster.directory.client_file).stdout
    assert (MARKUP in text, first in text, second in text) == (True, True, False)
    assert client.get_progress(client.rerun(first))["tags"] == [MARKUP, "Paper"]


def test_bad_input_names_its_key_and_value(shared_cluster):
    user, client = shared_cluster.add_user()
    sweep = create_sweep(shots=1)
    for call, message in [
        (lambda: client.submit(sweep, priority=1.5), "priority = 1.5"),
        (lambda: client.submit(sweep, priority=10**7), "priority = 10000000"),
        (lambda: client.submit(sweep, tags=["a", "b\n\nc"]), r"tags\[1\] = 'b\\n\\nc'"),
        (lambda: client.submit(sweep, tags=[" "]), r"tags\[0\] = ' '"),
        (lambda: client.submit(sweep, tags=[3]), r"tags\[0\] = 3"),
        (lambda: client.list_sweeps(state="done"), "state = 'done'"),
        (lambda: client.list_sweeps(tags="a\nb"), r"tag = 'a\\nb'"),
        (lambda: client.list_sweeps(since="2027"), "since = '2027'"),
        (lambda: client.request("GET", "/v1/sweeps", params={"since": "x"}), "since = 'x'"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            call()
    assert not client.list_sweeps(user=user)


def test_a_priority_changes_once_and_only_for_the_owner_or_an_administrator(shared_cluster):
    (_, client), (_, other) = shared_cluster.add_user(), shared_cluster.add_user()
    sweep = create_sweep(shots=1)
    sweep_id = client.submit_or_resume(sweep, priority=2)
    with pytest.raises(QpunetError, match="or an administrator can prioritize"):
        other.prioritize(sweep_id, 3)
    assert client.submit_or_resume(sweep) == sweep_id
    assert client.get_progress(sweep_id)["priority"] == 2
    session = shared_cluster.open_session(1, client.settings.token)
    path, headers = f"/v1/sweeps/{sweep_id}/prioritize", {"Idempotency-Key": "key"}
    assert session.post(path, json={"priority": 4}, headers=headers).json()["priority"] == 4
    config = shared_cluster.directory.client_file
    assert read_json_output("prioritize", sweep_id, "-5", config=config)["priority"] == -5
    assert session.post(path, json={"priority": 4}, headers=headers).json()["priority"] == -5
    assert "priority = True" in session.post(path, json={"priority": True}).json()["detail"]
    assert client.submit_or_resume(sweep, priority=6) == sweep_id
    assert client.get_progress(sweep_id)["priority"] == 6


def test_a_raised_priority_overtakes_a_running_sweep(shared_cluster):
    _, client = shared_cluster.add_user()
    ids = [
        client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=None, seed=seed))
        for seed in (71, 72)
    ]

    def is_waiting(sweep_id):
        return "other sweeps" in (
            client.get_progress(sweep_id)["configurations"][0]["reason"] or ""
        )

    try:
        wait_until(lambda: is_waiting(ids[1]))
        client.prioritize(ids[1], 1)
        wait_until(lambda: is_waiting(ids[0]) and not is_waiting(ids[1]))
    finally:
        for sweep_id in ids:
            client.cancel(sweep_id)


def test_downloaded_files_submit_the_same_sweep(shared_cluster, tmp_path):
    circuit = stim.Circuit.generated("repetition_code:memory", distance=3, rounds=2)
    sweep = Sweep(
        name=MARKUP,
        circuit={"path": circuit, "name": "../memory_z", "noise": 0.01},
        network={"qpu_count": 2},
        plan={"partition": [0, 0, 0, 1, 1]},
        sweep={"shots": [10, 20]},
    )
    sweep_id = shared_cluster.client.submit_or_resume(sweep, tags="download")
    config, arguments = shared_cluster.directory.client_file, ("download", sweep_id, "-o", tmp_path)
    path = read_json_output(*arguments, config=config)["path"]
    reply = read_json_output("submit", path, "--tag", "download", config=config)
    assert reply["sweep_id"] == sweep_id
    assert "already exists" in run_qpunet(*arguments, config=config, expected_code=2).stderr


def test_waiting_sweeps_and_dry_runs_have_forecasts(shared_cluster, tmp_path):
    user, client = shared_cluster.add_user()
    sweeps = [
        create_sweep(name=user, shots=ENDLESS_SHOTS, batch_size=None, seed=seed)
        for seed in (73, 74)
    ]
    ids = list(map(client.submit, sweeps))

    def are_in_order():
        second, first = client.list_sweeps(user=user)
        if first["seconds_until_start"] != 0 or not second["seconds_until_start"]:
            return False
        times = second["expected_start_at"], second["expected_finish_at"]
        return (
            first["expected_finish_at"] == pytest.approx(times[0], abs=30) and times[0] < times[1]
        )

    try:
        wait_until(are_in_order)
        wait_until(lambda: client.get_progress(ids[1])["remaining_seconds"])
        last, first = (client.dry_run(sweeps[0], priority=priority) for priority in (0, 1))
        assert first["seconds_until_start"] == 0 < last["seconds_until_start"]
        assert first["cpu_seconds"] > 100
    finally:
        for sweep_id in ids:
            assert client.cancel(sweep_id)["expected_finish_at"] is None
    path = client.download(ids[0], tmp_path)
    process = run_qpunet("submit", path, "--dry-run", config=shared_cluster.directory.client_file)
    assert "Expected CPU time" in process.stderr
    assert json.loads(process.stdout)["remaining_seconds"] > 0
    assert len(client.list_sweeps(name=user)) == 2


def test_a_dry_run_finds_the_decoder_that_auto_selects_for_a_file(shared_cluster):
    circuit = stim.Circuit.generated(
        "color_code:memory_xyz", distance=7, rounds=7, after_clifford_depolarization=0.003
    )
    seconds = {
        decoder: shared_cluster.client.dry_run(
            Sweep(circuit=circuit, network={"qpu_count": 2}, shots=10**9, decoder=decoder)
        )["cpu_seconds"]
        for decoder in ("auto", "bp-ensemble", "matching")
    }
    errors = {name: abs(math.log(x / seconds["auto"])) for name, x in seconds.items()}
    assert errors["bp-ensemble"] < errors["matching"]


def test_a_filter_that_exceeds_a_url_is_invalid_input(shared_cluster):
    with pytest.raises(InvalidInputError, match=r"name = 'x+: expected at most 1000 characters"):
        shared_cluster.client.list_sweeps(name="x" * 70_000)


def test_a_long_name_or_tag_list_widens_only_its_own_piped_row(shared_cluster):
    user, client = shared_cluster.add_user()
    name, tags = "n" * 150, [str(index) * 30 for index in range(5)]
    long_id = client.submit(create_sweep(shots=1, name=name), tags=tags)
    short_id = client.submit(create_sweep(shots=2))
    text = run_qpunet("list", "--user", user, config=shared_cluster.directory.client_file).stdout
    rows = {line.split()[0]: line for line in text.splitlines()}
    assert name in rows[long_id] and ", ".join(tags) in rows[long_id]
    assert len(rows[short_id]) < 200
