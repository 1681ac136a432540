"""Generated requests get only the replies that the OpenAPI document describes."""

import pytest
import schemathesis
from hypothesis import HealthCheck, settings
from schemathesis.checks import not_a_server_error
from schemathesis.specs.openapi import checks

from qpunet.cluster.client_file import POSITION_HEADER
from qpunet.cluster.launcher import ClusterSize
from tests.support.cluster import RunningCluster, create_sweep

pytestmark = pytest.mark.xdist_group("openapi")

CHECKS = (
    not_a_server_error,
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    size = ClusterSize(hosts=1, cores=1)
    with RunningCluster(tmp_path_factory.mktemp("openapi"), size) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def api_schema(cluster):
    return schemathesis.openapi.from_url(f"{cluster.settings.endpoints[0]}/openapi.json")


@pytest.fixture(scope="module")
def sweep_id(cluster):
    return cluster.client.run(create_sweep(shots=100))["sweep_id"]


schema = schemathesis.pytest.from_fixture("api_schema")


@schema.parametrize()
@settings(
    max_examples=25,
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
def test_replies_conform(case, cluster, sweep_id):
    """Each case runs as generated, and again on a sweep that exists."""
    headers = {"Authorization": f"Bearer {cluster.settings.token}", POSITION_HEADER: "0.0"}
    response = case.call_and_validate(headers=headers, checks=CHECKS)
    if response.status_code == 201 and "sweep_id" in response.json():
        cluster.client.cancel(response.json()["sweep_id"])
    if "sweep_id" in (case.path_parameters or {}):
        case.path_parameters["sweep_id"] = sweep_id
        case.call_and_validate(headers=headers, checks=CHECKS)
