"""Fixtures that tests of several packages share."""

from tests.support.cluster import shared_cluster  # noqa: F401
