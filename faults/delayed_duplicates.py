"""Copies of changes that reach a host after later changes have been acknowledged."""

import secrets
import time
from collections.abc import Sequence
from dataclasses import replace

import httpx

from faults.deployment import Host
from faults.history import Call
from faults.liveness import wait_until
from faults.scenario_steps import Run, create_fault
from faults.session import open_http_client
from qpunet import Client, Sweep
from qpunet.operations.client_file import IDEMPOTENCY_HEADER

_ATTEMPT_TIMEOUT_S = 1.0
_OBSERVATION_S = 2.0
_ENDLESS_SWEEP = {
    "circuit": {"generator": "surface_code:rotated_memory_x", "distance": 7, "noise": 0.0005},
    "network": {"qpu_count": 2},
    "plan": {"partition": "graph", "remote_gate": "gate"},
    "shots": 10**10,
}
"""At precision 1.01, its estimate does not end either."""


def _send_change(run: Run, hosts: Sequence[Host], method: str, path: str) -> bool:
    """Try `hosts` in order with one idempotency key, and return whether one has answered."""
    with open_http_client(run.deployment.settings, _ATTEMPT_TIMEOUT_S) as http:
        for host in hosts:
            try:
                reply = http.request(
                    method, host.endpoint + path, headers={IDEMPOTENCY_HEADER: "1"}
                )
            except httpx.TransportError:
                continue
            if not reply.is_server_error:
                return True
    return False


def _delay_changes(run: Run, paused_host: Host) -> None:
    others = [host for host in run.deployment.hosts if host is not paused_host]
    settings = replace(run.deployment.settings, endpoints=tuple(host.endpoint for host in others))
    name = f"delayed-{paused_host.name}"
    with Client(settings) as client:

        def add_user() -> None:
            client.request("POST", "/v1/users", json={"name": name, "token": secrets.token_hex()})

        def send_changes(hosts: Sequence[Host]) -> bool:
            changes = [("POST", f"/v1/sweeps/{sweep_id}/cancel"), ("DELETE", f"/v1/users/{name}")]
            return all(_send_change(run, hosts, *change) for change in changes)

        def request_estimate() -> None:
            """Only a request in the history lets the cancelled sweep run again."""
            start_s = run.history.get_time()
            client.estimate(sweep_id, precision=1.01)
            times_s = start_s, run.history.get_time()
            run.history.add_event(
                Call(name, others[0].endpoint, "estimate", name, None, *times_s, 200, None)
            )

        add_user()
        sweep_id = client.submit(Sweep(_ENDLESS_SWEEP | {"name": name}))
        wait_until(lambda: client.get_progress(sweep_id)["state"] == "running", "no plan commits")
        with create_fault(run, "pause", "agent", [paused_host]):
            wait_until(lambda: send_changes([paused_host, *others]), "no host takes a change")
            request_estimate()
            add_user()
        # The copies in the host's sockets may be dropped, so it gets further ones.
        wait_until(lambda: send_changes([paused_host]), f"{paused_host.name} does not resume")
        time.sleep(_OBSERVATION_S)
        if client.get_progress(sweep_id)["configurations"][0]["estimate"]["state"] == "cancelled":
            run.history.add_note("violation", "repeated_change", f"{sweep_id} was cancelled twice")
        users = client.request("GET", "/v1/users").json()["users"]
        if name not in (user["name"] for user in users):
            run.history.add_note("violation", "repeated_change", f"{name} was revoked twice")
        client.cancel(sweep_id)


def delay_changes_on_every_host(run: Run) -> None:
    """A cancellation and a revocation fail over from a paused host, and are undone by new changes.

    When the host resumes, the new estimate and the new account must stay.
    """
    for host in run.deployment.hosts:
        run.wait_for_recovery()
        _delay_changes(run, host)
