"""The HTTP API of a real cluster: tokens, permissions, limits and consistency."""

import contextlib
import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from qpunet.operations.client_file import POSITION_HEADER
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT, MAX_SUBMISSION_BYTES
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until

pytestmark = pytest.mark.xdist_group("shared_cluster")


def encode_submission(idempotency_key=None, **keys):
    submission = json.loads(create_sweep(**keys).submission.model_dump_json())
    return submission | {"idempotency_key": idempotency_key}


def open_user_session(cluster, host_index=0):
    name, client = cluster.add_user()
    return name, cluster.open_session(host_index, client.settings.token)


def test_every_route_of_the_api_needs_a_token(shared_cluster):
    session = shared_cluster.open_session(token="unknown")
    paths = session.get("/openapi.json").json()["paths"]
    operations = [(m, path) for path in paths if path.startswith("/v1") for m in paths[path]]
    assert len(operations) > 10
    for method, path in operations:
        url = path.format(sweep_id="0", index=0, batch=0, name="admin", worker_file_id="0")
        assert session.request(method, url).status_code == 401, path
        assert session.request(method, url, headers={"Authorization": ""}).status_code == 401


def test_a_submission_retried_on_every_host_is_one_sweep(shared_cluster):
    name, client = shared_cluster.add_user()
    sessions = [shared_cluster.open_session(i, client.settings.token) for i in range(3)]
    body = encode_submission("key", shots=1)
    with ThreadPoolExecutor() as pool:
        replies = list(pool.map(lambda session: session.post("/v1/sweeps", json=body), sessions))
    [sweep_id] = {reply.json()["sweep_id"] for reply in replies}
    assert [summary["sweep_id"] for summary in client.list_sweeps(user=name)] == [sweep_id]
    conflict = sessions[0].post("/v1/sweeps", json=encode_submission("key", shots=2))
    assert (conflict.status_code, sweep_id in conflict.json()["detail"]) == (409, True)


def test_counts_never_go_backward_across_hosts(shared_cluster):
    sessions = [shared_cluster.open_session(index) for index in range(3)]
    sweep_id = shared_cluster.client.submit(create_sweep(shots=200_000, batch_size=1024))
    shot_counts = [0]
    while shot_counts[-1] < 200_000:
        reply = sessions[len(shot_counts) % 3].get(f"/v1/sweeps/{sweep_id}")
        if reply.status_code != 429:
            shot_counts.append(reply.json()["configurations"][0]["committed_shots"])
    assert shot_counts == sorted(shot_counts)


def test_a_host_declines_a_position_that_it_cannot_reach(shared_cluster):
    session = shared_cluster.open_session()
    epoch, index = map(int, session.get("/v1/sweeps").headers[POSITION_HEADER].split("."))
    for position, expected_code in [(f"{epoch}.{index}", 200), (f"{epoch + 1}.0", 503), ("x", 422)]:
        reply = session.get("/v1/sweeps", headers={POSITION_HEADER: position})
        assert reply.status_code == expected_code


def test_everyone_reads_but_only_the_owner_or_an_administrator_cancels(shared_cluster):
    owner_name, owner = open_user_session(shared_cluster)
    _, other_user = open_user_session(shared_cluster, host_index=1)
    for canceller in (owner, shared_cluster.open_session()):
        body = encode_submission(shots=ENDLESS_SHOTS, batch_size=1 << 16)
        path = f"/v1/sweeps/{owner.post('/v1/sweeps', json=body).json()['sweep_id']}"
        refused = other_user.post(f"{path}/cancel")
        assert (refused.status_code, owner_name in refused.json()["detail"]) == (403, True)
        assert other_user.get(path).json()["state"] in ("queued", "running")
        assert canceller.post(f"{path}/cancel").json()["state"] == "cancelled"


def test_only_administrators_manage_accounts(shared_cluster):
    administrator = shared_cluster.open_session()
    name, user = open_user_session(shared_cluster, host_index=2)
    assert user.post("/v1/users", json={"name": "other"}).status_code == 403
    assert user.delete("/v1/users/admin").status_code == 403
    assert administrator.post("/v1/users", json={"name": name}).status_code == 409
    assert administrator.delete("/v1/users/admin").status_code == 409
    for _ in range(2):
        assert administrator.delete(f"/v1/users/{name}").status_code == 204
        assert user.get("/v1/sweeps").status_code == 401


def test_no_file_of_the_cluster_holds_a_users_token(shared_cluster):
    token = shared_cluster.add_user()[1].settings.token.encode()
    root = shared_cluster.directory.path
    paths = [*root.glob("host-*/ledger/*"), *root.glob("logs/*")]
    assert not any(token in path.read_bytes() for path in paths if path.is_file())


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"{", "Invalid JSON"),
        (b"\xff", "Invalid JSON"),
        (b"[" * 100_000, "recursion limit"),
        (json.dumps(encode_submission() | {"nmae": 1}), "unknown key 'nmae'"),
        (json.dumps(encode_submission()).replace("10001", "-5"), "configurations[0].shots = -5"),
    ],
    ids=["truncated", "not_utf8", "nested", "unknown_key", "negative"],
)
def test_a_bad_submission_gets_its_cause(shared_cluster, content, expected_message):
    reply = shared_cluster.open_session().post("/v1/sweeps", content=content)
    assert reply.status_code == 422
    assert expected_message in reply.json()["detail"]


def test_an_oversized_body_is_refused_before_it_is_sent(shared_cluster):
    connection = http.client.HTTPConnection(urlsplit(shared_cluster.settings.endpoints[0]).netloc)
    headers = {
        "Authorization": f"Bearer {shared_cluster.settings.token}",
        "Content-Length": str(MAX_SUBMISSION_BYTES + 1),
    }
    connection.request("POST", "/v1/sweeps", headers=headers)
    assert connection.getresponse().status == 413
    connection.close()


def test_an_oversized_chunked_body_is_refused(shared_cluster):
    reply = shared_cluster.open_session().post("/v1/users", content=iter([b" " * 3000] * 2))
    assert (reply.status_code, "4,096 bytes" in reply.json()["detail"]) == (413, True)


def test_what_does_not_exist_is_named(shared_cluster):
    sweep_id = shared_cluster.client.run(create_sweep(shots=1))["sweep_id"]
    for path, expected_message in [
        ("missing", "no sweep has ID 'missing'"),
        (f"{sweep_id}/configurations/1", "indices 0 to 0"),
        (f"{sweep_id}/configurations/0/batches/1/samples?kind=detectors", "is not committed"),
    ]:
        reply = shared_cluster.open_session().get(f"/v1/sweeps/{path}")
        assert (reply.status_code, expected_message in reply.json()["detail"]) == (404, True)


def test_estimate_requests_with_one_key_and_other_indices_both_take_effect(shared_cluster):
    sweep = create_sweep(shots=1, sweep={"seed": [1, 2]})
    sweep_id, session = shared_cluster.client.run(sweep)["sweep_id"], shared_cluster.open_session()
    for index in (0, 1):
        path, headers = f"/v1/sweeps/{sweep_id}/estimate", {"Idempotency-Key": "key"}
        reply = session.post(path, json={"indices": [index]}, headers=headers)
        assert reply.json()["estimate_indices"] == [index]
    rows = shared_cluster.client.get_progress(sweep_id)["configurations"]
    shared_cluster.client.cancel(sweep_id)
    assert [row["estimate"] is not None for row in rows] == [True, True]


def test_an_estimate_request_may_list_every_index_of_the_largest_sweep(shared_cluster):
    session = shared_cluster.open_session()
    sweep_id = shared_cluster.client.run(create_sweep(shots=1))["sweep_id"]
    path = f"/v1/sweeps/{sweep_id}/estimate"
    body = json.dumps({"indices": list(range(MAX_CONFIGURATION_COUNT))})
    assert session.post(path, content=body).json()["detail"] == "indices has 1: expected 0 to 0"
    assert session.post(path, content=" " * (1 << 16) + "{}").status_code == 413
    reply = session.post(path, json={"indices": [0] * MAX_CONFIGURATION_COUNT})
    shared_cluster.client.cancel(sweep_id)
    assert reply.json()["estimate_indices"] == [0]


def test_the_largest_sweep_is_accepted_and_a_large_bad_one_gets_its_cause(shared_cluster):
    session = shared_cluster.open_session()
    body = encode_submission(shots=ENDLESS_SHOTS, batch_size=1 << 16)
    body["configurations"] *= MAX_CONFIGURATION_COUNT
    sweep_id = session.post("/v1/sweeps", json=body).json()["sweep_id"]
    summary = shared_cluster.client.cancel(sweep_id)
    assert summary["state_counts"] == {"cancelled": MAX_CONFIGURATION_COUNT}
    reply = session.post("/v1/sweeps", json=body | {"name": ""})
    assert (reply.status_code, "name = ''" in reply.json()["detail"]) == (422, True)


def test_health_metrics_and_logs(shared_cluster):
    session = shared_cluster.open_session(token="unknown")

    def read_metrics():
        families = text_string_to_metric_families(session.get("/metrics").text)
        return {sample.name: sample.value for family in families for sample in family.samples}

    assert session.get("/health").json()["is_ready"]
    before = read_metrics()
    name, client = shared_cluster.add_user()
    client.run(create_sweep(shots=77))
    key = "qpunet_committed_shots_total"
    wait_until(lambda: read_metrics()[key] >= before[key] + 77)
    assert (before["qpunet_hosts"], before["qpunet_ready"]) == (3, 1)
    assert before["qpunet_control_sent_bytes_total"] > 0
    logs = [shared_cluster.directory.get_log_file(f"host-{i}").read_text() for i in range(3)]
    [record] = [json.loads(line) for log in logs for line in log.splitlines() if name in line]
    assert (record["route"], record["status"]) == ("submit_sweep", 201)


def test_sweeps_are_searched_and_paged_and_show_their_rate(shared_cluster):
    def list_names(**parameters):
        reply = client.request("GET", "/v1/sweeps", params=parameters | {"user": user})
        return [sweep["name"] for sweep in reply.json()["sweeps"]]

    user, client = shared_cluster.add_user()
    for name in ("Ring 1", "grid", "ring 2"):
        client.run(create_sweep(name=name))
    sweep_id = client.submit(create_sweep(name="long", seed=1101, shots=10**9))
    wait_until(lambda: client.get_progress(sweep_id)["shots_per_second"])
    assert list_names(search="RING", offset=1) == ["Ring 1"]
    assert list_names(offset=1, limit=2) == ["ring 2", "grid"]
    assert list_names(active=True) == list_names(search=sweep_id[4:]) == ["long"]
    progress = client.get_progress(sweep_id)
    assert progress["remaining_shots"] == 10**9 - progress["committed_shots"]
    assert client.cancel(sweep_id)["remaining_shots"] == 0
    [share] = [row for row in client.get_cluster_status()["users"] if row["user"] == user]
    assert 0 < share["recent_cpu_seconds"] < share["cpu_seconds"]


@pytest.mark.parametrize("options", ["Upgrade, HTTP2-Settings", "Upgrade, close"])
def test_a_request_that_offers_http2_is_served_with_its_body(shared_cluster, options):
    endpoint, token = urlsplit(shared_cluster.settings.endpoints[0]), shared_cluster.settings.token
    headers = {"Authorization": f"Bearer {token}", "Connection": options, "Upgrade": "h2c"}
    body = json.dumps(encode_submission("upgrade", shots=1)).encode()
    with contextlib.closing(http.client.HTTPConnection(endpoint.netloc)) as connection:
        for content in (body, iter([body[:100], body[100:]]), body):  # An iterator is chunked.
            connection.request("POST", "/v1/sweeps", content, headers)
            reply = connection.getresponse()
            assert (reply.status, list(json.load(reply))) == (201, ["sweep_id"])
    lines = [f"{name}: {value}" for name, value in headers.items()]
    lines = ["POST /v1/sweeps HTTP/1.1", "Host: localhost", f"Content-Length: {len(body)}", *lines]
    with socket.create_connection((endpoint.hostname, endpoint.port)) as stream:
        stream.sendall("\r\n".join([*lines, "", ""]).encode() + body)  # One segment.
        assert stream.recv(1024).startswith(b"HTTP/1.1 201")


def test_an_idempotency_key_makes_a_rerun_or_an_account_change_repeatable(shared_cluster):
    client, sessions = shared_cluster.client, [*map(shared_cluster.open_session, range(2))]
    headers, path = {"Idempotency-Key": "repeated"}, "/v1/users/repeated"
    sweep_id = client.submit(create_sweep(shots=1))
    replies = [s.post(f"/v1/sweeps/{sweep_id}/rerun", headers=headers).json() for s in sessions]
    assert replies[0]["sweep_id"] == replies[1]["sweep_id"] != sweep_id
    assert sessions[0].delete(path, headers=headers).status_code == 404
    replies = [s.post("/v1/users", json={"name": "repeated"}, headers=headers) for s in sessions]
    assert [reply.status_code for reply in replies] == [201, 409]  # The token is not stored.
    assert sessions[1].delete(path, headers=headers).status_code == 404
    user = shared_cluster.open_session(token=replies[0].json()["token"])
    assert user.get("/v1/sweeps").status_code == 200
