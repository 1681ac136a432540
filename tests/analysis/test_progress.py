"""The progress lines of a sweep that waits."""

import itertools
from unittest.mock import Mock

import pytest

from qpunet import Client
from qpunet.analysis.progress import display_progress


def build_progress(state, reason=None):
    counts = {"state": state, "committed_shots": 0, "requested_shots": 100}
    configurations = [counts | {"reason": reason, "estimate": None}]
    return counts | {"revision": "1", "state_counts": {state: 1}, "configurations": configurations}


@pytest.mark.parametrize("state", ["queued", "running"])
def test_a_reason_that_appears_without_a_commit_is_shown_once(monkeypatch, capsys, state):
    waiting = [build_progress(state, "restart qpunet")] * 12
    replies = [build_progress(state), *waiting, build_progress("cancelled")]
    client = Client.__new__(Client)
    client._get_document, client.get_results = Mock(side_effect=replies), Mock(return_value={})
    clock = Mock(monotonic=itertools.count(1, 3).__next__)
    monkeypatch.setattr("qpunet.analysis.progress.time", clock)
    monkeypatch.setattr("qpunet.client.cluster_client._MIN_POLL_INTERVAL_S", 0)
    client.wait_for_results("0123456789abcdef", show_progress=True)
    assert capsys.readouterr().err.count("(restart qpunet)") == 1


def test_held_shots_are_shown_apart_from_committed_ones(capsys):
    with display_progress(is_enabled=True) as show_progress:
        show_progress(build_progress("running") | {"held_shots": 64})
    assert "0 shots committed, 64 awaiting an audit" in capsys.readouterr().err


def test_the_reason_of_a_queued_estimate_is_shown(capsys):
    progress = build_progress("completed", "waiting for a worker") | {"active_estimate_count": 1}
    estimate = {"state": "queued", "run_count": 0, "target_run_count": 8}
    progress["configurations"][0]["estimate"] = estimate
    with display_progress(is_enabled=True) as show_progress:
        show_progress(progress)
    assert "(waiting for a worker)" in capsys.readouterr().err
