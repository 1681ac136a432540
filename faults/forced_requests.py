"""A fixed sequence of requests in which each defect of the `healthy` scenario must show.

The workload's requests interleave freely, so a short run of them alone can miss any defect.
"""

from faults.expected_results import ENDLESS_NAME
from faults.history import Call
from faults.liveness import LIVENESS_TIMEOUT_S, wait_until
from faults.order_checker import FINAL_STATES
from faults.scenario_steps import Run
from faults.session import Session, open_http_client
from faults.workload import ACCOUNT_STEPS, PRIORITY_STEPS

_NAME = "forced"
_SWEEP_KEY = f"{_NAME}:{_NAME}"
"""No other sweep has this variant, so none of its batches is reused."""

_ENDLESS_KEY = f"{ENDLESS_NAME}:{_NAME}"


def send_forced_requests(run: Run) -> None:
    """Read a sweep of 12 batches before and after it runs, delete it, and repeat old changes.

    An endless sweep is deleted too, before and after its cancellation. The cluster has one host.
    No other client reads these sweeps or submits as the administrator.
    """
    [host] = run.deployment.hosts
    with open_http_client(run.deployment.settings, LIVENESS_TIMEOUT_S) as http:
        session = Session(_NAME, http, run.history, sends_position=False)

        def send_request(
            operation: str, key: str, sweep_id: str = "", argument: object = None
        ) -> Call:
            while (
                call := session.call(host.endpoint, operation, key, sweep_id, argument)
            ).is_retryable:
                run.deployment.wait_until_ready()
            return call

        def has_sweep_ended() -> bool:
            call = send_request("progress", _SWEEP_KEY, sweep_id)
            return not call.is_successful or call.reply[0]["state"] in FINAL_STATES

        host.machine.run_command("drain")
        sweep_id = send_request("submit", _SWEEP_KEY, argument=["gate"]).reply
        send_request("results", _SWEEP_KEY, sweep_id)
        for priority in PRIORITY_STEPS:
            send_request("prioritize", _SWEEP_KEY, sweep_id, priority)
        send_request("delete", _SWEEP_KEY, sweep_id, 0)
        endless_id = send_request("submit", _ENDLESS_KEY, argument=[ENDLESS_NAME]).reply
        send_request("delete", _ENDLESS_KEY, endless_id, 0)
        send_request("cancel", _ENDLESS_KEY, endless_id)
        send_request("delete", _ENDLESS_KEY, endless_id, 1)
        host.machine.run_command("drain", "--undo")
        wait_until(has_sweep_ended, f"{_SWEEP_KEY} does not end")
        send_request("results", _SWEEP_KEY, sweep_id)
        for deletion_index in range(2):  # The first one repeats a refused request.
            send_request("delete", _SWEEP_KEY, sweep_id, deletion_index)
        send_request("submit", _SWEEP_KEY, argument=["gate"])

        latest_index = 0
        for operation, token_index in ACCOUNT_STEPS:
            send_request(operation, _NAME, argument=token_index)
            latest_index = max(latest_index, token_index)
            send_request("authenticate", _NAME, argument=latest_index)
