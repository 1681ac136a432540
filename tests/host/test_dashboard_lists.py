"""The dashboard's lists and shares, with replies that the tests edit."""

import pytest
from playwright.sync_api import expect

from tests.host.test_dashboard import open_dashboard, page  # noqa: F401
from tests.host.test_dashboard_states import change_reply, remove_routes  # noqa: F401
from tests.support.cluster import create_sweep

# ruff: noqa: F811
pytestmark = pytest.mark.xdist_group("shared_cluster")


@pytest.fixture(scope="module")
def summary(shared_cluster):
    return shared_cluster.client.get_progress(shared_cluster.client.run(create_sweep()).sweep_id)


def serve_lists(page, summaries):
    page.route("**/v1/sweeps?*", lambda route: route.fulfill(json={"sweeps": summaries}))


def open_long_lists(shared_cluster, page, summary):
    page.set_viewport_size({"width": 1400, "height": 500})
    serve_lists(page, [*(summary | {"sweep_id": f"{i:016x}"} for i in range(19)), summary, summary])
    open_dashboard(page, shared_cluster.client)
    expect(page.locator("#history tbody tr")).to_have_count(20)


def test_user_between_two_turns_keeps_their_share(shared_cluster, page):
    users = [
        {"user": name, "recent_cpu_seconds": seconds, "running_batches": batch_count}
        for name, seconds, batch_count in (("a", 60, 0), ("b", 20, 1), ("c", 20, 1), ("d", 0, 0))
    ]
    change_reply(page, "**/v1/cluster*", lambda cluster: cluster.update(users=users))
    open_dashboard(page, shared_cluster.client)
    expect(page.locator("#users")).to_contain_text("%")
    assert page.locator('td[abbr="Share"]').all_text_contents() == ["60.0%", "20.0%", "20.0%"]


def test_retyped_date_keeps_its_year(shared_cluster, page):
    open_dashboard(page, shared_cluster.client, "since=2026-05-05")
    page.locator("#since").focus()
    page.keyboard.type("01112027")
    assert page.locator("#since").input_value() == "2027-01-11"


def test_sweep_that_only_estimates_says_so(shared_cluster, page, summary):
    serve_lists(page, [summary | {"state": "running", "active_estimate_count": 1}])
    open_dashboard(page, shared_cluster.client)
    expect(page.locator("#queue")).to_contain_text("1 completed")
    assert "1 completed, 1 estimating" in page.locator("#queue").text_content()


def test_tap_does_not_pin_the_rows(shared_cluster, page, summary):
    with page.context.browser.new_context(has_touch=True, is_mobile=True) as phone:
        phone.set_default_timeout(120_000)
        page = phone.new_page()
        serve_lists(page, summaries := [summary])
        open_dashboard(page, shared_cluster.client)
        page.locator('#queue td[abbr="User"]').tap()
        summaries.append(summary | {"sweep_id": "f" * 16})
        for _ in range(3):  # The second refresh saw the new sweep, and ends before the third.
            page.wait_for_event("request", lambda request: "/v1/cluster" in request.url)
        assert page.locator("#queue tbody tr").count() == 2
        page.unroute_all(behavior="ignoreErrors")


def test_next_page_opens_at_its_top(shared_cluster, page, summary):
    open_long_lists(shared_cluster, page, summary)
    page.locator("#history .scroll").evaluate("box => box.scrollTo(0, 9999)")
    page.locator("#history").get_by_role("button", name="Older").click()
    assert page.locator("#history .scroll").evaluate("box => box.scrollTop") == 0


def test_back_returns_to_the_position_in_the_list(shared_cluster, page, summary):
    open_long_lists(shared_cluster, page, summary)
    page.locator(f"#history-{summary['sweep_id']} a").click()
    expect(page.locator("#progress")).to_be_visible()
    page.go_back()
    expect(page.locator("#history tbody tr")).to_have_count(20)
    assert page.locator("#history .scroll").evaluate("box => box.scrollTop") > 0


def test_progress_bar_follows_the_expected_finish(shared_cluster, page, summary):
    counts = {"requested_shots": 10**8, "committed_shots": 10**6, "remaining_shots": 99 * 10**6}
    times = {"shots_per_second": 10**4, "seconds_until_start": 0, "remaining_seconds": 100}
    serve_lists(page, [summary | counts | times | {"state": "running"}])
    open_dashboard(page, shared_cluster.client)
    assert page.locator("#queue progress").evaluate("bar => bar.value") == pytest.approx(0.5, 0.2)
