"""Fixtures that tests of several packages share."""

import uuid

import pytest

from tests.support.cluster import shared_cluster  # noqa: F401


@pytest.fixture(scope="session", autouse=True)
def hide_configured_cluster(tmp_path_factory):
    """No test may reach a cluster that the user has configured."""
    with pytest.MonkeyPatch.context() as environment:
        environment.delenv("QPUNET_CONFIG", raising=False)
        environment.setenv("XDG_CONFIG_HOME", str(tmp_path_factory.mktemp("config")))
        environment.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(autouse=True)
def empty_plan_cache(tmp_path_factory, monkeypatch):
    """No test may depend on the plans of another test, or fill the user's cache."""
    directory = tmp_path_factory.getbasetemp() / "plans" / uuid.uuid4().hex
    monkeypatch.setenv("QPUNET_PLAN_CACHE", str(directory))
