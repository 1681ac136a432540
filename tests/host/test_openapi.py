"""Generated requests get only the replies that the OpenAPI document describes."""

import re

import schemathesis
from hypothesis import HealthCheck, given, settings
from schemathesis.checks import not_a_server_error
from schemathesis.specs.openapi import checks

from qpunet.operations.client_file import POSITION_HEADER
from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import RunningCluster, create_sweep

CHECKS = (
    not_a_server_error,
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
)


def check_operation(operation, mode, cluster, sweep_id):
    """Send each generated request, and send it again for a sweep that exists."""
    headers = {"Authorization": f"Bearer {cluster.settings.token}", POSITION_HEADER: "0.0"}

    @given(case=operation.as_strategy(generation_mode=mode))
    @settings(
        max_examples=20,
        derandomize=True,
        database=None,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )
    def check_case(case):
        response = case.call_and_validate(headers=headers, checks=CHECKS)
        if response.status_code == 201 and "sweep_id" in response.json():
            cluster.client.cancel(response.json()["sweep_id"])
        if "sweep_id" in (case.path_parameters or {}):
            case.path_parameters["sweep_id"] = sweep_id
            case.call_and_validate(headers=headers, checks=CHECKS)

    check_case()


def test_replies_conform(tmp_path):
    with RunningCluster(tmp_path, ClusterSize(hosts=1, cores=1)) as cluster:
        sweep_id = cluster.client.run(create_sweep(shots=100))["sweep_id"]
        schema = schemathesis.openapi.from_url(f"{cluster.settings.endpoints[0]}/openapi.json")
        schema.validate()
        operations = [result.ok() for result in schema.get_all_operations()]
        assert len(operations) > 10
        for operation in operations:
            check_operation(operation, schemathesis.GenerationMode.POSITIVE, cluster, sweep_id)
            if operation.body or operation.query:
                check_operation(operation, schemathesis.GenerationMode.NEGATIVE, cluster, sweep_id)


def test_every_reference_has_its_schema(shared_cluster):
    reply = shared_cluster.open_session().get("/openapi.json")
    names = set(re.findall(r'"#/components/schemas/([^"]+)"', reply.text))
    assert "Submission" in names
    assert names <= reply.json()["components"]["schemas"].keys()
