"""A waiting client follows chains of successors, and takes each configuration from one sweep."""

from unittest.mock import Mock

import pytest
import typer

from qpunet import Client, Results, Sweep
from qpunet.cli.output import UNFINISHED_STATES, exit_with_verdict
from qpunet.support.errors import SweepDeletedError
from tests.support.results import SURFACE_CODE, build_results


def build_sweep(sweep_id, *outcomes):
    """Each outcome is a state, or the `sweep_id` and `index` of a successor."""
    sweep = Sweep(
        circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"seed": range(len(outcomes))}
    )
    states = [outcome if isinstance(outcome, str) else "superseded" for outcome in outcomes]
    results = build_results(sweep, [{"state": state} for state in states], sweep_id)
    for result, outcome in zip(results.configurations, outcomes, strict=True):
        if result["state"] == "superseded":
            result["successor"] = {"sweep_id": outcome[0], "index": outcome[1]}
    successor_ids = dict.fromkeys(outcome[0] for outcome in outcomes if isinstance(outcome, tuple))
    return Results({**results, "successor_ids": [*successor_ids]})


def create_client(*sweeps):
    client = Client.__new__(Client)
    client.get_results = client.get_progress = {sweep.sweep_id: sweep for sweep in sweeps}.get
    return client


@pytest.fixture(autouse=True)
def hide_progress(monkeypatch):
    monkeypatch.setattr(Client, "_poll_progress", lambda *_: [])


@pytest.mark.parametrize("state", ["completed", "cancelled", "failed"])
def test_each_configuration_comes_from_its_last_sweep(caplog, state):
    client = create_client(
        build_sweep("a", ("c", 0), "completed", ("b", 0), ("b", 1)),
        build_sweep("b", "completed", ("d", 0)),
        build_sweep("c", "completed"),
        build_sweep("d", state),
    )
    results = client.wait_for_results("a")
    assert (results.sweep_id, results.state) == ("a", state)
    rows = [(row["index"], *row["source"].values()) for row in results.configurations]
    assert rows == [(0, "c", 0), (1, "a", 1), (2, "b", 0), (3, "d", 0)]
    assert [message.split()[-1] for message in caplog.messages] == ["c", "b", "d"]


def test_a_sweep_that_ran_again_as_a_whole_gives_the_results_of_its_successor():
    last = build_sweep("c", "completed")
    client = create_client(build_sweep("a", ("b", 0)), build_sweep("b", ("c", 0)), last)
    assert client.wait_for_results("a") == last


@pytest.mark.parametrize(("state", "expected_id"), [("running", "a"), ("cancelled", "new")])
def test_a_repeated_submission_depends_on_the_state_of_the_successor(state, expected_id):
    client = create_client(
        build_sweep("a", ("b", 0)), build_sweep("b", state), build_sweep("new", "queued")
    )
    replies = [Mock(headers={}, json=Mock(return_value={"sweep_id": x})) for x in ("a", "new")]
    client._post_sweep = Mock(side_effect=replies)
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2})
    assert client.submit_or_resume(sweep) == expected_id


def test_a_sweep_with_a_deleted_successor_fails_the_wait(caplog):
    client = create_client(build_sweep("a", "completed", ("b", 0)))
    get_stored = client.get_results

    def get_results(sweep_id):
        if sweep_id == "b":
            raise SweepDeletedError
        return get_stored(sweep_id)

    client.get_results = get_results
    with pytest.raises(typer.Exit) as error:
        exit_with_verdict(client.wait_for_results("a").configurations, UNFINISHED_STATES)
    assert error.value.exit_code == 1
    assert "Sweep b is deleted" in caplog.text
