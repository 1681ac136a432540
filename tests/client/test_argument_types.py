"""An argument of the wrong type gets an error that names it."""

import datetime

import pytest

from qpunet import Client, InvalidInputError, Sweep
from qpunet.operations.client_file import ClientSettings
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
