"""The dashboard orders, finds, downloads and deletes sweeps, in several tabs."""

import datetime
import io
import itertools
import re
import zipfile

import pytest
from playwright.sync_api import expect

from tests.analysis.test_report_figures import LIST_CLIPPED_CONTENTS
from tests.host.test_dashboard import open_dashboard
from tests.host.test_dashboard_states import change_reply, remove_routes  # noqa: F401
from tests.support.browser import IN_EACH_BROWSER, download_file, measure_overflow, open_page
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until

pytestmark = pytest.mark.xdist_group("shared_cluster")

MARKUP = "<img src=x onerror=alert(1)>&a=#"
_user_numbers = itertools.count()


@pytest.fixture
def page(request):
    with open_page("http://127.0.0.1:", getattr(request, "param", "chromium")) as page:
        yield page


@pytest.fixture
def owner(shared_cluster):
    """A new user's name and client. That user's sweeps end with the test."""
    user, client = shared_cluster.add_user(f"Owner{next(_user_numbers)}")
    yield user, client
    for summary in client.list_sweeps(user=user, is_active=True):
        client.cancel(summary["sweep_id"])


def submit_endless_sweep(client, name="endless", **options):
    return client.submit(create_sweep(name=name, shots=ENDLESS_SHOTS, batch_size=None), **options)


def answer_dialog(page, button, answer):
    """Click `button`, and return its dialog's message. An `answer` of None dismisses it."""
    messages = []

    def handle_dialog(dialog):
        messages.append(dialog.message)
        dialog.dismiss() if answer is None else dialog.accept(answer)

    page.once("dialog", handle_dialog)
    button.click()
    return wait_until(lambda: page.evaluate("true") and messages)[0]


@IN_EACH_BROWSER
def test_filters_find_sweeps_and_tags_stay_text(page, owner):
    user, client = owner
    client.cancel(submit_endless_sweep(client, "old", tags=["paper"]))
    submit_endless_sweep(client, MARKUP, tags=["paper", MARKUP])
    open_dashboard(page, client, f"user={user.upper()}")
    names = page.locator('#history a[href^="#sweep"]')
    expect(names).to_have_text([MARKUP, "old"])
    page.get_by_label("State", exact=True).select_option("cancelled")
    expect(names).to_have_text(["old"])
    page.evaluate("history.back()")
    expect(names).to_have_text([MARKUP, "old"])

    today = datetime.date.today()
    page.get_by_label("Submitted since").fill(str(today + datetime.timedelta(2)))
    expect(page.locator("#history")).to_contain_text("No sweeps pass the filters")
    page.get_by_label("Submitted since").fill(str(today - datetime.timedelta(1)))
    expect(names).to_have_text([MARKUP, "old"])

    page.locator("#history .tag").get_by_text(MARKUP).click()
    expect(page.get_by_label("Tag", exact=True)).to_have_value(MARKUP)
    page.get_by_label("User", exact=True).fill(user)
    expect(names).to_have_text([MARKUP])
    assert page.locator("main img").count() == 0
    for width in (360, 1280):
        page.set_viewport_size({"width": width, "height": 800})
        page.evaluate("dispatchEvent(new Event('resize'))")
        assert page.evaluate(LIST_CLIPPED_CONTENTS) == [] and measure_overflow(page) <= 0


@IN_EACH_BROWSER
def test_owner_sets_the_priority_and_downloads_the_sweep(page, owner):
    _, client = owner
    sweep_id = submit_endless_sweep(client, MARKUP)
    open_dashboard(page, client, f"sweep={sweep_id}")
    button = page.get_by_role("button", name="Prioritize")
    answer_dialog(page, button, "1.5")
    expect(page.locator("#message")).to_contain_text(re.compile(r"priority.*priority.*1\.5"))
    answer_dialog(page, button, " -7 ")
    expect(page.locator("#progress")).to_contain_text("Priority-7")
    assert client.get_progress(sweep_id)["priority"] == -7
    assert page.title().startswith(MARKUP) and sweep_id in page.title()
    name, content = download_file(page, page.get_by_text("Download sweep.zip"))
    assert name == f"{sweep_id}-sweep.zip"
    assert "sweep.toml" in zipfile.ZipFile(io.BytesIO(content)).namelist()


def test_other_users_get_no_button_that_changes_a_sweep(shared_cluster, page, owner):
    user, client = owner
    client.cancel(submit_endless_sweep(client))
    submit_endless_sweep(client)
    open_dashboard(page, shared_cluster.add_user("visitor")[1], f"user={user}")
    expect(page.locator("#history tbody tr")).to_have_count(2)
    assert page.locator("tbody button").count() == 0


@IN_EACH_BROWSER
def test_new_tab_needs_no_token_and_sign_out_reaches_it(page, owner):
    user, client = owner
    open_dashboard(page, client)
    expect(page.locator("nav")).to_contain_text(user)
    sweep_id = client.run(create_sweep(name="second tab")).sweep_id
    tab = page.context.new_page()
    tab.goto(f"{client.settings.endpoints[0]}/#sweep={sweep_id}")
    expect(tab.locator("h1")).to_have_text("second tab")
    assert tab.title() != page.title()
    assert tab.evaluate("localStorage.length") == 0
    tab.get_by_role("button", name="Sign out").click()
    expect(page.locator("#sign-in")).to_be_attached()


def test_action_shows_at_once_while_the_host_does_not_answer(page, owner):
    _, client = owner
    routes = []
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.route("**/cancel", lambda route: routes.append(route))
    open_dashboard(page, client, f"sweep={submit_endless_sweep(client)}")
    answer_dialog(page, page.get_by_role("button", name="Cancel"), "")
    expect(page.locator("#pending")).to_contain_text("cancel the sweep")
    expect(page.locator("#pending")).to_be_in_viewport()
    page.route("**/progress", lambda route: route.abort())  # A refresh would clear the error.
    wait_until(lambda: page.evaluate("true") and routes)[0].abort()
    expect(page.locator("#message")).to_contain_text("may still take effect")
    expect(page.locator("#pending")).to_be_hidden()


def test_sweeps_page_offers_a_host_that_joined_after_it_opened(page, owner):
    _, client = owner
    page.clock.install()
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#detail")).to_be_visible()
    hosts = [{"host": "new-host", "endpoint": "http://127.0.0.1:1"}]
    change_reply(page, "**/v1/cluster?*", lambda status: status.update(hosts=hosts))
    page.route("**/progress", lambda route: route.abort())
    page.clock.fast_forward(10_000)
    expect(page.get_by_role("button", name="Try new-host")).to_be_visible()


def test_card_and_row_show_one_queue_position_within_the_window(page, owner):
    def set_reason(progress):
        progress["configurations"][0]["reason"] = f"{'waiting for a share, ' * 9}at position 7"

    _, client = owner
    page.set_viewport_size({"width": 1280, "height": 800})
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#detail")).to_be_visible()
    change_reply(page, "**/progress", set_reason)
    expect(page.locator("#ranking")).to_contain_text("at position 7")
    assert "at position 7" in page.locator("#detail").text_content()
    assert page.evaluate(LIST_CLIPPED_CONTENTS) == []


@IN_EACH_BROWSER
def test_deletion_needs_a_confirmation_and_reaches_every_view(page, owner):
    user, client = owner
    kept_id, deleted_id = (client.run(create_sweep(name=name)).sweep_id for name in ("a", MARKUP))
    tab = page.context.new_page()
    open_dashboard(tab, client, f"sweep={deleted_id}")
    expect(tab.locator("#detail")).to_be_attached()
    page.bring_to_front()
    open_dashboard(page, client, f"user={user}")
    sweep_count = page.locator("#storage tr", has_text=user).locator('td[abbr="Sweeps"]')
    expect(sweep_count).to_have_text("2")
    answer_dialog(page, page.locator(f"#history-{kept_id} button"), None)
    question = answer_dialog(page, page.locator(f"#history-{deleted_id} button"), "")
    assert MARKUP in question and deleted_id in question
    expect(sweep_count).to_have_text("1")
    expect(page.locator(f"#history-{deleted_id} button")).to_have_count(0)
    page.mouse.move(0, 0)
    expect(page.locator("#history tbody tr")).to_have_text([re.compile(kept_id)])
    assert page.locator("#message").text_content() == ""
    assert [summary["sweep_id"] for summary in client.list_sweeps(user=user)] == [kept_id]
    tab.bring_to_front()
    expect(tab.locator("#deleted")).to_contain_text(f"Sweep {deleted_id} was deleted")
    assert tab.locator("#ranking").count() == 0


@IN_EACH_BROWSER
def test_waiting_sweep_has_an_expected_start_and_finish(page, owner):
    user, client = owner
    first_id, waiting_id = (
        client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=None, seed=seed), priority=-seed)
        for seed in (0, 1)
    )
    open_dashboard(page, client, f"user={user}")
    forecast = re.compile(r"^in [\d.]+ (s|min|h|days) \(.*\d:\d\d.*\)$")
    for title in ("Expected start", "Expected finish"):
        expect(page.locator(f'#queue-{waiting_id} td[abbr="{title}"]')).to_have_text(forecast)
    expect(page.locator(f'#queue-{first_id} td[abbr="Expected start"]')).to_have_text("started")


@IN_EACH_BROWSER
def test_sweeps_page_shows_erased_pairs_switches_and_rates_per_second(page, owner):
    _, client = owner
    axes = {"link.erasure_probability": [0, 0.2]}
    network = {"qpu_count": 2, "switch": [{"analyzer_count": 2, "reconfiguration_time": "1 ms"}]}
    results = client.run(create_sweep(network=network, sweep=axes))
    result = results.configurations[1]
    open_dashboard(page, client, f"sweep={results.sweep_id}&selected=1&y=second_rate")
    expect(page.locator("#detail")).to_contain_text(result["plan"]["bottleneck"])
    expect(page.locator("#curves")).to_contain_text("per second against erasure probability")
    assert "switch=1 switch on all QPUs" in page.locator("#curves .plot").evaluate(
        "p => p.figure.fixed"
    )
    columns = {"Erased": "erased_pairs_per_shot", "Per second": "logical_error_rate_per_second"}
    for title, key in columns.items():
        text = page.locator(f'[id="row 1"] td[abbr="{title}"]').text_content()
        assert 0 < float(text) == pytest.approx(result[key], rel=0.01)


def test_worker_file_that_expires_within_a_week_is_marked(shared_cluster, page, tmp_path):
    client = shared_cluster.client
    file_ids = {
        days: client.create_worker_file(tmp_path / f"{days}.toml", expires=f"{days}d")["id"]
        for days in (2, 30)
    }
    try:
        open_dashboard(page, client)
        for days, file_id in file_ids.items():
            row = page.locator("#worker-files tr", has_text=file_id)
            expect(row).to_contain_text(f"in {days} days")
            assert row.locator(".alert").count() == (days < 7)
    finally:
        for file_id in file_ids.values():
            client.revoke_worker_file(file_id)
