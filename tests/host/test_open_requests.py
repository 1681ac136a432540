"""Requests that stay open, arrive at once or are never read, on a real cluster."""

import contextlib
import http.client
import itertools
import json
import secrets
import select
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from urllib.parse import urlsplit

import httpx
import pytest

from qpunet.operations.client_file import POSITION_HEADER
from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep, is_alive, wait_until
from tests.support.commands import read_json_output

pytestmark = pytest.mark.xdist_group("shared_cluster")


def build_submission(**keys):
    return json.loads(create_sweep(**keys).submission.model_dump_json())


def open_connection(cluster):
    url = urlsplit(cluster.settings.endpoints[0])
    return http.client.HTTPConnection(url.hostname, url.port, timeout=120)


@pytest.mark.parametrize("route", ["users", "worker-files", "sweeps", "rerun", "estimate"])
def test_a_request_that_outlasts_its_token_changes_nothing(shared_cluster, route):
    administrator = shared_cluster.open_session()
    sweep_id = shared_cluster.client.run(create_sweep(shots=1)).sweep_id
    name, client = shared_cluster.add_user(is_administrator=True)
    path, body = {
        "users": ("users", {"name": f"{name}-successor", "is_administrator": True}),
        "worker-files": ("worker-files", {}),
        "sweeps": ("sweeps", build_submission(shots=1)),
        "rerun": (f"sweeps/{sweep_id}/rerun", {}),
        "estimate": (f"sweeps/{sweep_id}/estimate", {}),
    }[route]
    content, connection = json.dumps(body).encode(), open_connection(shared_cluster)
    connection.putrequest("POST", f"/v1/{path}")
    connection.putheader("Authorization", f"Bearer {client.settings.token}")
    connection.putheader("Content-Length", len(content))
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    assert b" 100 " in connection.sock.recv(1 << 16)  # The token has been accepted.
    assert administrator.delete(f"/v1/users/{name}").status_code == 204
    connection.send(content)
    assert connection.getresponse().status == 401
    for listing in ("users", "worker-files", "sweeps"):
        assert name not in administrator.get(f"/v1/{listing}").text
    assert shared_cluster.client.get_results(sweep_id).configurations[0]["estimate"] is None


def test_an_account_request_without_effect_is_refused(shared_cluster):
    session = shared_cluster.open_session()
    account = {"name": secrets.token_hex(4), "token": secrets.token_urlsafe(32)}
    assert [session.post("/v1/users", json=account).status_code for _ in range(2)] == [201, 201]
    assert session.post("/v1/users", json=account | {"is_administrator": True}).status_code == 409
    session.delete(f"/v1/users/{account['name']}")
    assert session.post("/v1/users", json=account).status_code == 409


def test_a_worker_file_keeps_its_audit_mode(shared_cluster, tmp_path):
    config = shared_cluster.directory.path / "client.toml"
    arguments = [[tmp_path / "sample.toml"], [tmp_path / "all.toml", "--audit", "ALL"]]
    files = [read_json_output("cluster", "worker-file", "-o", *x, config=config) for x in arguments]
    modes = {file["id"]: file["audit"] for file in shared_cluster.client.list_worker_files()}
    assert [modes[file["id"]] for file in files] == ["sample", "all"]
    reply = shared_cluster.open_session().post("/v1/worker-files", json={"audit": "none"})
    assert reply.status_code == 422 and "audit" in reply.json()["detail"]


def test_a_worker_file_request_takes_effect_once(shared_cluster):
    session = shared_cluster.open_session()
    earlier_files = session.get("/v1/worker-files").json()["worker_files"]
    headers = {"Idempotency-Key": "repeated"}
    replies = [session.post("/v1/worker-files", json={}, headers=headers) for _ in range(2)]
    assert [reply.status_code for reply in replies] == [201, 409]
    files = session.get("/v1/worker-files").json()["worker_files"]
    assert [row["id"] for row in files if row not in earlier_files] == [replies[0].json()["id"]]
    session.delete(f"/v1/worker-files/{replies[0].json()['id']}")
    request = {"token": secrets.token_urlsafe(32)}
    file_id = session.post("/v1/worker-files", json=request).json()["id"]
    session.delete(f"/v1/worker-files/{file_id}")
    assert session.post("/v1/worker-files", json=request).status_code == 409


def test_only_a_reply_that_passed_the_position_check_has_a_position(shared_cluster):
    session = shared_cluster.open_session()
    epoch, index = map(int, session.get("/v1/sweeps").headers[POSITION_HEADER].split("."))
    headers = {POSITION_HEADER: f"{epoch - 1}.{index + 10**9}"}  # Of another history.
    for path in ("/v1/sweeps", "/v1/cluster", "/v1/account", "/health", "/metrics", "/unknown"):
        assert POSITION_HEADER not in session.get(path, headers=headers).headers, path


def test_endless_trailers_are_refused(shared_cluster):
    url = urlsplit(shared_cluster.settings.endpoints[0])
    with socket.create_connection((url.hostname, url.port), 20) as stream:
        head = b"POST /v1/sweeps HTTP/1.1\r\nHost: qpunet\r\nTransfer-Encoding: chunked\r\n\r\n"
        stream.sendall(head + b"0\r\n")
        assert b" 401 " in stream.recv(1 << 16)
        with pytest.raises(ConnectionError):
            for _ in range(32):
                stream.sendall((b"Field: %s\r\n" % (b"x" * 1000)) * 1024)


def test_unread_replies_are_bounded_for_each_user(shared_cluster):
    _, client = shared_cluster.add_user()
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 7, "noise": 0.001}
    network, shot_count = {"qpu_count": 1, "data_qubits": 100}, 1 << 20
    sweep = create_sweep(
        circuit=circuit, network=network, decoder="none", shots=shot_count, batch_size=shot_count
    )
    path = f"/v1/sweeps/{client.run(sweep).sweep_id}/configurations/0/batches/0/samples"
    headers, connections = {"Authorization": f"Bearer {client.settings.token}"}, []

    def is_refused():
        connections.append(connection := open_connection(shared_cluster))
        connection.request("GET", f"{path}?kind=measurements", headers=headers)
        assert select.select([connection.sock], [], [], 120)[0]
        return b" 429 " in connection.sock.recv(32, socket.MSG_PEEK)

    assert any(is_refused() for _ in range(20))  # Each reply has 51 MB.
    assert shared_cluster.open_session().get("/v1/sweeps").status_code == 200
    for connection in connections:
        connection.close()
    session = shared_cluster.open_session(token=client.settings.token)
    wait_until(lambda: session.get("/v1/sweeps").status_code != 429)


def test_a_sweep_with_values_for_every_link_is_accepted_and_a_huge_configuration_is_not(tmp_path):
    def build_body(qpu_count, configuration_count):
        body = build_submission(network={"qpu_count": qpu_count, "data_qubits": 8})
        links = itertools.combinations(range(qpu_count), 2)
        [configuration] = body["configurations"]
        configuration["link"]["override"] = [
            {"qpus": link, "fidelity": 0.98765, "success_probability": 0.04321} for link in links
        ]
        return body | {"configurations": [configuration] * configuration_count}

    with RunningCluster(tmp_path, replace(SMALL_SIZE, hosts=1, cores=0)) as cluster:
        body = build_body(64, 300)
        sweep_id = cluster.client.request("POST", "/v1/sweeps", json=body).json()["sweep_id"]
        result = cluster.client.request("GET", f"/v1/sweeps/{sweep_id}/configurations/299").json()
        assert len(result["parameters"]["link.override"]) == 2016
        reply = cluster.open_session().post("/v1/sweeps", json=build_body(400, 1))
        assert (reply.status_code, "link.override" in reply.json()["detail"]) == (422, True)


def test_a_submission_with_a_long_list_can_be_repeated(shared_cluster):
    links = [{"qpus": pair, "fidelity": 0.98} for pair in itertools.combinations(range(12), 2)]
    body = build_submission(shots=1, network={"qpu_count": 12}, link={"override": links})
    session, body["idempotency_key"] = shared_cluster.open_session(), "long list"
    assert [session.post("/v1/sweeps", json=body).status_code for _ in range(2)] == [201, 201]


def test_concurrent_submissions_keep_the_queue_limit(tmp_path):
    def submit_sweep(index):
        session = sessions[index % len(sessions)]
        content = json.dumps(body | {"idempotency_key": str(index)})

        def send_request():
            status_code = session.post("/v1/sweeps", content=content, timeout=600).status_code
            return status_code != 503 and status_code

        return wait_until(send_request, timeout=600)

    body = build_submission()
    body["configurations"] *= 9000
    with RunningCluster(tmp_path, replace(SMALL_SIZE, cores=0)) as cluster:
        sessions = [cluster.open_session(index) for index in range(3)]
        assert [submit_sweep(index) for index in range(4)] == [201] * 4
        with ThreadPoolExecutor() as pool:
            assert sorted(pool.map(submit_sweep, range(4, 7))) == [201, 409, 409]


def test_a_rerun_has_the_estimates_that_were_requested_later(shared_cluster):
    client = shared_cluster.client
    sweep_id = client.run(create_sweep(shots=100, seed=830)).sweep_id
    client.request("POST", f"/v1/sweeps/{sweep_id}/estimate", json={"precision": 1.5})
    [expected] = client.wait_for_results(sweep_id).configurations
    rerun_id = client.request("POST", f"/v1/sweeps/{sweep_id}/rerun").json()["sweep_id"]
    [result] = client.wait_for_results(rerun_id).configurations
    assert result["estimate"] == expected["estimate"]
    assert result["estimate"]["state"] == "completed"


def test_a_repeated_rerun_adds_no_later_estimate(shared_cluster):
    client, session = shared_cluster.client, shared_cluster.open_session()
    sweep_id = client.run(create_sweep(shots=100, seed=831)).sweep_id
    path, headers = f"/v1/sweeps/{sweep_id}/rerun", {"Idempotency-Key": "repeated rerun"}
    rerun_id = session.post(path, headers=headers).json()["sweep_id"]
    client.request("POST", f"/v1/sweeps/{sweep_id}/estimate", json={"precision": 1.5})
    assert session.post(path, headers=headers).json()["sweep_id"] == rerun_id
    assert client.wait_for_results(rerun_id).configurations[0]["estimate"] is None
    client.wait_for_results(sweep_id)


@pytest.mark.parametrize("is_administrator", [False, True])
def test_a_host_that_missed_a_revocation_does_not_accept_the_token(tmp_path, is_administrator):
    with RunningCluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        name, client = cluster.add_user(is_administrator=is_administrator)
        agents = [cluster.list_processes(role="agent", host=f"host-{i}")[0] for i in range(3)]
        session = cluster.open_session(2, token=client.settings.token)
        assert session.get("/v1/sweeps").status_code == 200
        watchdog = agents[2].parent()
        stack.callback(watchdog.resume)
        watchdog.suspend()
        agents[2].terminate()
        wait_until(lambda: not is_alive(agents[2]))
        cluster.client.request("DELETE", f"/v1/users/{name}")
        for agent in agents[:2]:
            stack.callback(agent.resume)
            agent.suspend()
        watchdog.resume()

        def get_status_code():
            with contextlib.suppress(httpx.TransportError):
                return session.get("/v1/cluster").status_code

        assert wait_until(get_status_code) == 503
        assert session.get("/v1/account").status_code == 503


def test_the_status_token_gets_only_the_status(shared_cluster):
    session = shared_cluster.open_session(token=shared_cluster.directory.read_status_token())
    assert session.get("/v1/cluster").status_code == 200
    for path in ("/v1/sweeps", "/v1/account", "/v1/users"):
        assert session.get(path).status_code == 401
    assert shared_cluster.directory.status_token_file.stat().st_mode & 0o077 == 0


def test_requests_that_arrive_during_a_stop_leave_no_traceback(tmp_path):
    with RunningCluster(tmp_path, replace(SMALL_SIZE, hosts=1)) as cluster:
        (agent,), connections = cluster.list_processes(role="agent"), [open_connection(cluster)]
        connections[0].connect()
        # The agent waits for these unread replies while it stops.
        connections[0].send(b"GET /dashboard/plotly.min.js HTTP/1.1\r\nHost: a\r\n\r\n" * 20)
        assert select.select([connections[0].sock], [], [], 120)[0]
        assert cluster.open_session().get("/dashboard/plotly.min.js").status_code == 200
        headers = {"Authorization": f"Bearer {cluster.settings.token}", "Content-Length": "9"}
        agent.terminate()

        def has_stopped():
            with contextlib.suppress(OSError):
                connections.append(open_connection(cluster))
                connections[-1].request("POST", "/v1/sweeps", headers=headers)
            return not is_alive(agent)

        wait_until(has_stopped)
        for connection in connections:
            connection.close()
        assert "Traceback" not in cluster.directory.get_log_file("host-0").read_text()
