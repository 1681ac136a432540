"""An older reply never replaces a newer view. The tests hold and release the replies."""

import itertools

import pytest
from playwright.sync_api import expect

from tests.host.test_dashboard import open_dashboard, page  # noqa: F401
from tests.host.test_dashboard_states import change_reply, remove_routes  # noqa: F401
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.xdist_group("shared_cluster")

RECORD_RANKINGS = """() => {
  window.rankings = [];
  const recordRanking = () => rankings.push(document.getElementById("ranking")?.textContent ?? "");
  const options = { subtree: true, childList: true, characterData: true };
  new MutationObserver(recordRanking).observe(document.querySelector("main"), options);
}"""


@pytest.fixture
def running_id(shared_cluster):
    sweep_id = shared_cluster.client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=None))
    yield sweep_id
    shared_cluster.client.cancel(sweep_id)


@pytest.fixture(autouse=True)
def disable_request_timeouts(page):
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")


def hold_next_reply(page, pattern):
    """Wait for the host's next reply to `pattern`, and return a function that delivers it."""
    held = []
    page.route(pattern, lambda route: held.append((route, route.fetch())), times=1)
    wait_until(lambda: page.evaluate("true") and held)
    ((route, response),) = held
    return lambda: route.fulfill(response=response)


@pytest.mark.parametrize("pattern", ["**/progress", "**/comparison"])
@pytest.mark.parametrize("is_released_in_list", [True, False])
def test_forward_never_shows_a_reply_of_the_earlier_visit(
    shared_cluster, page, running_id, pattern, is_released_in_list
):
    open_dashboard(page, shared_cluster.client, f"search={running_id}")
    page.locator(f"#history-{running_id} a").click()
    expect(page.locator("#ranking")).to_contain_text("running")
    release_reply = hold_next_reply(page, pattern)
    shared_cluster.client.cancel(running_id)
    page.go_back()
    expect(page.locator("#ranking")).to_have_count(0)
    if is_released_in_list:
        release_reply()
    expect(page.locator("#history")).to_contain_text("cancelled")

    page.evaluate(RECORD_RANKINGS)
    page.go_forward()
    expect(page.locator("#ranking")).to_contain_text("cancelled")
    if not is_released_in_list:
        release_reply()
    for _ in range(2):  # The first refresh ends before the second.
        page.wait_for_event("request", lambda request: request.url.endswith("/progress"))
    assert [text for text in page.evaluate("rankings") if text and "cancelled" not in text] == []
    assert page.get_by_role("button", name="Cancel").count() == 0


def test_both_lists_show_one_state_of_a_sweep(shared_cluster, page, running_id):
    def cancel_before_history(route):
        """The queue's reply is from before the cancellation, and the history's from after it."""
        if "active=true" in route.request.url:
            route.fulfill(json=queue)
        else:
            shared_cluster.client.cancel(running_id)
            route.continue_()

    queue = shared_cluster.client.request("GET", f"/v1/sweeps?search={running_id}").json()
    page.route("**/v1/sweeps?*", cancel_before_history)
    open_dashboard(page, shared_cluster.client, f"search={running_id}")
    expect(page.locator("#history")).to_contain_text("cancelled")
    assert "cancelled" in page.locator(f"#queue-{running_id}").text_content()


def test_progress_does_not_replace_the_estimate_of_a_later_comparison(shared_cluster, page):
    def set_earlier_estimate(progress):
        progress["revision"] = str(next(revisions))
        progress["configurations"][0]["estimate"].update(state="running", run_count=1)

    client, revisions = shared_cluster.client, itertools.count()
    circuit = {"generator": "repetition_code:memory", "distance": 5, "rounds": 2, "noise": 1e-4}
    sweep_id = client.run(
        create_sweep(circuit=circuit, shots=100, estimate={"precision": 3})
    ).sweep_id
    change_reply(page, "**/progress", set_earlier_estimate)
    open_dashboard(page, client, f"sweep={sweep_id}")
    expect(page.locator("#ranking")).to_contain_text("est. ")
    assert "estimate running" not in page.locator("#ranking").text_content()
