"""Fixtures that tests of several packages share."""

import pytest

from tests.support.cluster import shared_cluster  # noqa: F401


@pytest.fixture(scope="session", autouse=True)
def hide_configured_cluster(tmp_path_factory):
    """No test may reach a cluster that the user has configured."""
    with pytest.MonkeyPatch.context() as environment:
        environment.delenv("QPUNET_CONFIG", raising=False)
        environment.setenv("XDG_CONFIG_HOME", str(tmp_path_factory.mktemp("config")))
        yield
