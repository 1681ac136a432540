import json
import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import IN_EACH_BROWSER, download_file, measure_overflow, open_page
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until
from tests.support.commands import run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")


@pytest.fixture
def page(request):
    with open_page("http://127.0.0.1:", getattr(request, "param", "chromium")) as page:
        page.on("dialog", lambda dialog: dialog.accept())
        yield page


def open_dashboard(page, client, fragment=""):
    page.goto(f"{client.settings.endpoints[0]}/#token={client.settings.token}&{fragment}")


def wait_for_change(locator):
    expect(locator).not_to_have_text(locator.text_content())


def read_y_range(page, chart_id):
    return page.locator(f"#{chart_id} .plot").evaluate("plot => plot.layout.yaxis.range")


def zoom_plot(page, chart_id):
    """Drag a rectangle over a chart, and return its new y range."""
    area, full_range = page.locator(f"#{chart_id} .nsewdrag"), read_y_range(page, chart_id)
    area.scroll_into_view_if_needed()
    box = area.bounding_box()
    page.mouse.move(box["x"] + 50, box["y"] + 50)
    page.mouse.down()
    page.mouse.move(box["x"] + 200, box["y"] + 200, steps=3)
    page.mouse.up()
    assert read_y_range(page, chart_id) != full_range
    return read_y_range(page, chart_id)


def test_dashboard_follows_cancels_and_downloads_a_sweep(shared_cluster, page):
    client = shared_cluster.client
    sweep_id = client.submit(create_sweep(name="<i>live</i>", shots=ENDLESS_SHOTS, batch_size=None))
    try:
        config = shared_cluster.directory.client_file
        page.goto(run_qpunet("dashboard", config=config).stdout.strip())
        expect(page.locator("#hosts")).to_contain_text("(leader)")
        expect(page.locator("#users")).to_contain_text("%")
        expect(page.locator("#queue")).to_contain_text("Expected finish")
        assert client.settings.token not in page.url

        page.locator("#queue").get_by_text(sweep_id).select_text()
        wait_for_change(page.locator("#queue"))
        assert page.evaluate("String(getSelection())").strip() == sweep_id
        page.locator("#queue").get_by_role("link", name="<i>live</i>").focus()
        wait_for_change(page.locator("#queue"))
        page.keyboard.press("Enter")

        zoomed_range = zoom_plot(page, "occupancy")
        wait_for_change(page.locator("#ranking"))
        page.set_viewport_size({"width": 1300, "height": 900})
        wait_for_change(page.locator("#ranking"))
        assert read_y_range(page, "occupancy") == zoomed_range

        page.get_by_role("button", name="Cancel").click()
        expect(page.locator("#ranking")).to_contain_text("cancelled")
    finally:
        client.cancel(sweep_id)
    results = client.get_results(sweep_id)
    expect(page.locator("#detail")).to_contain_text(results.configurations[0]["outcome_digest"])
    assert json.loads(download_file(page, page.get_by_text("results.json"))[1]) == results
    assert download_file(page, page.get_by_text("results.csv"))[1].decode() == results.to_csv()


def test_every_sweep_can_be_found_at_phone_width(shared_cluster, page):
    user, client = shared_cluster.add_user("u" * 64)
    running_id = client.submit(create_sweep(name="W" * 200, shots=ENDLESS_SHOTS, batch_size=None))
    try:
        for index in range(21):
            client.cancel(client.submit(create_sweep(name=f"Study {index}.")))
        shared_cluster.client.cancel(shared_cluster.client.submit(create_sweep(name="Study 7.")))
        page.set_viewport_size({"width": 360, "height": 740})
        open_dashboard(page, client)
        expect(page.locator("nav")).to_contain_text(user)
        expect(page.locator("#queue")).to_contain_text(running_id)
        assert measure_overflow(page) <= 0
    finally:
        client.cancel(running_id)
    names = page.locator("#history a")
    page.get_by_label("Search").press_sequentially("study 7")
    expect(names).to_have_text(["Study 7."] * 2)
    page.get_by_label("User").fill(user)
    expect(names).to_have_text(["Study 7."])
    page.get_by_label("Search").clear()
    page.get_by_role("button", name="Older").click()
    page.reload()
    expect(names).to_have_text(["Study 0.", "W" * 200])


def test_queue_position_changes_without_a_new_revision(shared_cluster, page):
    def change_reason(route):
        progress = route.fetch().json()
        progress["configurations"][0]["reason"] = "at queue position 7"
        route.fulfill(json=progress)

    client = shared_cluster.client
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#ranking")).to_contain_text("10,001")
    page.route("**/progress", change_reason)
    expect(page.locator("#ranking")).to_contain_text("queue position 7")


@IN_EACH_BROWSER
def test_refresh_keeps_the_details_and_the_zoom_when_the_ranks_change(shared_cluster, page):
    client = shared_cluster.client
    sweep_id = client.run(create_sweep(sweep={"link.fidelity": [0.8, 0.99]})).sweep_id
    overview = client.request("GET", f"/v1/sweeps/{sweep_id}/comparison").json()
    open_dashboard(page, client, f"sweep={sweep_id}")
    expect(page.locator("#detail h2")).to_contain_text("#1")
    zoomed_range = zoom_plot(page, "map")

    overview["comparison"]["groups"][0]["ranking"].reverse()
    overview["comparison"]["fixed_label"] = "new caption"
    progress = client.get_progress(sweep_id) | {"revision": "next"}
    page.route("**/comparison", lambda route: route.fulfill(json=overview))
    page.route("**/progress", lambda route: route.fulfill(json=progress))
    expect(page.locator("#map")).to_contain_text("new caption")
    with page.expect_request("**/progress"):
        expect(page.locator("#ranking tr[tabindex]").first).to_have_id("row 0")
    assert "#1" in page.locator("#detail h2").text_content()
    assert read_y_range(page, "map") == zoomed_range


def test_estimates_show_their_progress(shared_cluster, page):
    client = shared_cluster.client
    circuit = {"generator": "repetition_code:memory", "distance": 5, "rounds": 2, "noise": 1e-4}
    axes = {"qpu.t2": [1, 2]}
    sweep = create_sweep(circuit=circuit, shots=100, estimate={"precision": 3}, sweep=axes)
    sweep_id = client.run(sweep).sweep_id
    open_dashboard(page, client, f"sweep={sweep_id}")
    expect(page.locator("#progress")).to_contain_text("2 of 2 done")
    progress = client.get_progress(sweep_id)
    progress["configurations"][1]["estimate"].update(
        state="running", run_count=5, target_run_count=12
    )
    page.route("**/progress", lambda route: route.fulfill(json=progress))
    expect(page.locator("#ranking")).to_contain_text("estimate running: 5 of 12 runs")
    expect(page.locator("#progress")).to_contain_text("1 of 2 done")


def test_error_banners_clear_when_the_host_answers_again(shared_cluster, page):
    client = shared_cluster.client
    open_dashboard(page, client, f"sweep={client.run(create_sweep()).sweep_id}")
    expect(page.locator("#detail")).to_be_visible()
    page.context.set_offline(True)
    page.get_by_text("Download results.csv").click()
    expect(page.locator("#message")).to_contain_text(re.compile("Could not download.*is stale"))
    page.context.set_offline(False)
    expect(page.locator("#message")).to_be_hidden()


@IN_EACH_BROWSER
def test_wrong_tokens_and_sign_out_lead_to_the_form(shared_cluster, page):
    settings = shared_cluster.client.settings
    page.goto(settings.endpoints[0])
    attempts = [("wrong", "unknown or revoked"), ("\u201ctoken\u2026", "not a token")]
    for token, message in [*attempts, (settings.token, "Signed in as")]:
        page.fill("#token", token)
        page.keyboard.press("Enter")
        expect(page.locator("main")).to_contain_text(message)
    page.get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.locator("#sign-in")).to_be_visible()


def test_deaths_restarts_and_stale_data_are_shown(tmp_path, page):
    with RunningCluster(tmp_path) as cluster:
        open_dashboard(page, cluster.client)
        expect(page.locator("#events")).to_contain_text("No process has died")
        cluster.list_processes(role="qpu", host="host-0")[0].kill()
        expect(page.locator("#events")).to_contain_text(re.compile("qpu.*restarted.*qpu.*died"))
        cluster.list_processes(role="agent", host="host-1")[0].kill()
        expect(page.locator("#events")).to_contain_text("host-1/agentrestarted")

        (agent,) = wait_until(lambda: cluster.list_processes(role="agent", host="host-0"))
        expect(page.locator("#message")).to_be_hidden()
        agent.suspend()
        try:
            expect(page.locator("#message")).to_contain_text("This data is stale")
            page.get_by_role("button", name="Try host-2").click()
            expect(page.locator("#hosts")).to_contain_text("unreachable")
        finally:
            agent.resume()
