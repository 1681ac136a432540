"""An argument of the wrong type gets an error that names it."""

import datetime
import enum
import pickle
import uuid

import numpy as np
import pytest

from qpunet import Client, InvalidInputError, QpunetError, Sweep
from qpunet.operations.client_file import ClientSettings
from tests.support.cluster import create_sweep
from tests.support.results import SURFACE_CODE, build_results

SETTINGS = {"circuit": SURFACE_CODE, "network.qpu_count": 2}


@pytest.mark.parametrize("key", ["decoder", "plan.packing"])
def test_none_is_not_the_choice_none(key):
    with pytest.raises(InvalidInputError, match=f"{key}.*omit the key"):
        Sweep(SETTINGS | {key: None})


def test_merge_refuses_a_list():
    results = build_results(Sweep(SETTINGS), [(1,)])
    with pytest.raises(InvalidInputError, match="merge got a list"):
        results.merge([results])


@pytest.mark.parametrize(
    ("name", "call"),
    [
        ("sweep", lambda client: client.run("a.toml")),
        ("sweep", lambda client: client.submit_or_resume(SETTINGS)),
        ("sweep", lambda client: client.solve(None, vary=("qpu.t2", 1, 2), target=0.1)),
        ("precision", lambda client: client.estimate("a", precision=float("nan"))),
        ("precision", lambda client: client.estimate("a", precision=None)),
        ("sweep_id", lambda client: client.delete("\udcff")),
        ("name", lambda client: client.list_sweeps(name="\udcff")),
        ("user", lambda client: client.list_sweeps(user=5)),
        ("vary", lambda client: client.solve(Sweep(SETTINGS), vary=("qpu.t2", 1), target=0.1)),
        ("target", lambda client: client.solve(Sweep(SETTINGS), vary=("qpu.t2", 1, 2), target="a")),
    ],
)
def test_client_refuses_an_argument_before_any_request(name, call):
    settings = ClientSettings(("https://127.0.0.1:0",), "token")
    with Client(settings) as client, pytest.raises(InvalidInputError, match=f"^{name} = "):
        call(client)


@pytest.mark.parametrize("expires", [float("nan"), datetime.timedelta(days=1), True])
def test_client_refuses_an_expiry_that_is_no_duration(expires):
    settings = ClientSettings(("https://127.0.0.1:0",), "token")
    with Client(settings) as client, pytest.raises(InvalidInputError, match=r"^expires is "):
        client.renew_worker_file("a", expires=expires)


@pytest.mark.xdist_group("shared_cluster")
def test_numpy_texts_and_uuids_are_accepted_and_unusable_paths_raise_qpunet_errors(
    shared_cluster, tmp_path
):
    client, sweep = shared_cluster.client, create_sweep(shots=10)
    results = client.wait_for_results(client.submit(sweep, tags=np.array(["draft"])))
    key = uuid.uuid4()
    (rerun_id,) = {client.rerun(results.sweep_id, idempotency_key=key) for _ in range(2)}
    client.wait_for_results(rerun_id)
    (tmp_path / "file").touch()
    path = tmp_path / "file" / "child"
    for write in (
        lambda: client.download(rerun_id, path),
        lambda: results.write_files(path),
        lambda: sweep.plan(write_plan=path),
    ):
        with pytest.raises(QpunetError, match="file") as error:
            write()
        assert isinstance(error.value, OSError) and error.value.errno
        assert pickle.loads(pickle.dumps(error.value)).errno == error.value.errno


@pytest.mark.xdist_group("shared_cluster")
def test_sweep_is_listed_since_its_own_submission_time(shared_cluster):
    _, client = shared_cluster.add_user()
    sweep_ids = [client.submit(create_sweep(shots=10)) for _ in range(12)]
    for sweep_id in sweep_ids:
        client.wait_for_results(sweep_id)
        summaries = client.list_sweeps(since=client.get_progress(sweep_id)["submitted_at"])
        assert sweep_id in [summary["sweep_id"] for summary in summaries]


@pytest.mark.xdist_group("shared_cluster")
def test_tag_from_an_enum_is_stored_as_its_value(shared_cluster):
    client, tag = shared_cluster.client, enum.Enum("Tag", {"DRAFT": "draft"}, type=str).DRAFT
    sweep_id = client.submit(create_sweep(shots=10), tags=[tag])
    assert client.get_progress(sweep_id)["tags"] == ["draft"]
