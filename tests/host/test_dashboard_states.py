"""The dashboard acts on what the user points at, and shows no old or unknown state as current."""

import pytest
from playwright.sync_api import expect

from tests.host.test_dashboard import open_dashboard, page  # noqa: F401
from tests.support.cluster import ENDLESS_SHOTS, create_sweep

# ruff: noqa: F811
pytestmark = pytest.mark.xdist_group("shared_cluster")


def change_reply(page, pattern, change):
    """Let `change` edit each JSON reply whose URL matches `pattern`."""

    def fulfill_request(route):
        document = route.fetch().json()
        change(document)
        route.fulfill(json=document)

    page.route(pattern, fulfill_request)


@pytest.fixture(autouse=True)
def remove_routes(page):
    yield
    page.unroute_all(behavior="ignoreErrors")


def test_cancel_hits_the_sweep_under_the_pointer(shared_cluster, page):
    user, client = shared_cluster.add_user("pointer")
    sweep_ids, questions = [], []

    def submit_sweep():
        sweep = create_sweep(name="same", shots=ENDLESS_SHOTS, batch_size=None, seed=len(sweep_ids))
        sweep_ids.append(client.submit(sweep))

    page.on("dialog", lambda dialog: questions.append(dialog.message))
    try:
        for _ in range(3):
            submit_sweep()
        open_dashboard(page, client, f"user={user}")
        page.locator(f"#queue-{sweep_ids[0]}").get_by_role("button", name="Cancel").hover()
        submit_sweep()
        for _ in range(3):  # The second refresh saw the new sweep, and ends before the third.
            page.wait_for_event("request", lambda request: "/v1/cluster" in request.url)
        with page.expect_request("**/cancel") as request:
            page.mouse.down()
            page.mouse.up()
        assert sweep_ids[0] in request.value.url and sweep_ids[0] in questions[0]
        page.mouse.move(0, 0)
        expect(page.locator("#queue")).to_contain_text(sweep_ids[3])
    finally:
        for sweep_id in sweep_ids:
            client.cancel(sweep_id)


def test_back_shows_no_earlier_count_and_no_empty_list(shared_cluster, page):
    client = shared_cluster.client
    sweep_id = client.run(create_sweep()).sweep_id
    open_dashboard(page, client, f"search={sweep_id}")
    page.locator(f"#history-{sweep_id} a").click()
    expect(page.locator("#detail")).to_be_visible()
    page.route("**/v1/sweeps?*", lambda route: route.abort())
    page.go_back()
    expect(page.locator("#message")).to_contain_text("does not answer")
    assert page.locator("#history").text_content() == "All sweepsNot loaded yet."


def test_page_past_the_end_does_not_deny_all_sweeps(shared_cluster, page):
    open_dashboard(page, shared_cluster.client, "history=5000")
    expect(page.locator("#history")).to_contain_text("Page 5001")
    assert "No older sweeps" in page.locator("#history").text_content()


def test_details_that_cannot_be_loaded_mark_the_page_as_stale(shared_cluster, page):
    client = shared_cluster.client
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#detail")).to_be_visible()
    page.route("**/configurations/*", lambda route: route.abort())
    change_reply(page, "**/progress", lambda progress: progress.update(revision="next"))
    expect(page.locator("#message")).to_contain_text("This data is stale")
    page.unroute("**/configurations/*")
    expect(page.locator("#message")).to_be_hidden()


def test_page_names_the_user_of_the_token_that_it_sends(shared_cluster, page):
    _, first_client = shared_cluster.add_user("first-token")
    second_user, second_client = shared_cluster.add_user("second-token")
    routes = []
    page.route("**/v1/account", lambda route: routes.append(route), times=1)
    open_dashboard(page, first_client)
    while not routes:
        page.evaluate("0")
    open_dashboard(page, second_client)
    expect(page.locator("nav")).to_contain_text(second_user)
    routes[0].fulfill(response=routes[0].fetch())
    for _ in range(2):  # The first refresh ends before the second.
        page.wait_for_event("request", lambda request: "/v1/cluster" in request.url)
    assert second_user in page.locator("nav").text_content()


def test_refused_estimates_are_not_done(shared_cluster, page):
    def refuse_estimate(progress):
        progress["configurations"][0]["estimate"] = {"state": "refused"}

    client = shared_cluster.client
    change_reply(page, "**/progress", refuse_estimate)
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    assert "0 of 1 done, 1 refused" in page.locator("#progress").text_content()


def test_idle_user_has_no_share(shared_cluster, page):
    counts = {"running_batches": 0, "queued_configurations": 0}
    idle_user = {"user": "idle", "cpu_seconds": 9.0, "recent_cpu_seconds": 0.7, **counts}
    change_reply(page, "**/v1/cluster?*", lambda status: status.update(users=[idle_user]))
    open_dashboard(page, shared_cluster.client)
    assert "No user has work" in page.locator("#users").text_content()


def test_wrong_token_leaves_the_focus_in_the_form(shared_cluster, page):
    page.goto(shared_cluster.client.settings.endpoints[0])
    page.fill("#token", "wrong")
    page.keyboard.press("Enter")
    expect(page.locator("#message")).to_contain_text("unknown or revoked")
    assert page.evaluate("document.activeElement.id") == "token"


def test_a_comparison_that_takes_a_minute_is_shown(shared_cluster, page):
    """The page's `fetch` fails at once where the timeout would expire before such a reply."""
    page.add_init_script("""
        const sendFetch = window.fetch;
        AbortSignal.timeout = (ms) => Object.assign(new AbortController().signal, { ms });
        window.fetch = (url, options) => url.endsWith("/comparison") && options.signal.ms < 60000
          ? Promise.reject(new DOMException("", "TimeoutError")) : sendFetch(url, options);""")
    client = shared_cluster.client
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#detail")).to_be_visible()


def test_a_sweep_links_to_its_successor_and_back(shared_cluster, page):
    client = shared_cluster.client
    first_id, second_id = (client.run(create_sweep(shots=1)).sweep_id for _ in range(2))
    changes = {"successor_ids": [second_id], "held_shots": 640, "disputed_count": 1}
    change_reply(page, f"**/{first_id}/progress", lambda reply: reply.update(changes))
    change_reply(page, f"**/{second_id}/progress", lambda x: x.update(predecessor_id=first_id))
    open_dashboard(page, client, f"sweep={first_id}")
    card = page.locator("#progress")
    expect(card).to_contain_text("Shots awaiting an audit640")
    expect(card).to_contain_text("Disputed configurations1")
    card.get_by_role("link", name=second_id).click()
    expect(card).to_contain_text(f"Successor of{first_id}")
    card.get_by_role("link", name=first_id).click()
    expect(card).to_contain_text(f"Superseded work continues as{second_id}")
