import pytest
from playwright.sync_api import expect

from qpunet import Sweep
from tests.support.browser import open_page
from tests.support.cluster import ENDLESS_SHOTS, create_sweep
from tests.support.commands import run_qpunet
from tests.support.results import SURFACE_CODE

pytestmark = pytest.mark.xdist_group("shared_cluster")


@pytest.fixture
def page():
    with open_page("http://127.0.0.1:") as page:
        yield page


def test_dashboard_follows_a_running_sweep(shared_cluster, page):
    client = shared_cluster.client
    sweep = Sweep(name="<i>live</i>", circuit=SURFACE_CODE, shots=10**11, network={"qpu_count": 2})
    sweep_id = client.submit(sweep)
    try:
        page.goto(
            run_qpunet("dashboard", config=shared_cluster.directory.client_file).stdout.strip()
        )
        expect(page.locator("#hosts")).to_contain_text("(leader)")
        expect(page.locator("#users")).to_contain_text("%")
        assert client.settings.token not in page.url
        page.get_by_role("link", name="<i>live</i>").click()
        expect(page.locator("#ranking")).to_contain_text("Error rate")
        expect(page.locator("#ranking")).to_contain_text("of 100,000,000,000")
    finally:
        client.cancel(sweep_id)
    (result,) = client.get_results(sweep_id).configurations
    expect(page.locator("#ranking")).to_contain_text("cancelled")
    expect(page.locator("#ranking")).to_contain_text(f"{result['committed_shots']:,} of")
    expect(page.locator("#detail")).to_contain_text(result["outcome_digest"])


def test_queue_shows_a_running_sweep_behind_many_newer_ones(shared_cluster, page):
    client = shared_cluster.client
    sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=None))
    try:
        for _ in range(101):
            client.cancel(client.submit(create_sweep()))
        active = client.request("GET", "/v1/sweeps", params={"active": True}).json()["sweeps"]
        assert [summary["sweep_id"] for summary in active] == [sweep_id]
        page.goto(f"{client.settings.endpoints[0]}/#token={client.settings.token}")
        expect(page.locator("#queue tbody tr").first).to_contain_text(sweep_id)
    finally:
        client.cancel(sweep_id)


def test_dashboard_needs_a_valid_token(shared_cluster, page):
    settings = shared_cluster.client.settings
    page.goto(settings.endpoints[0])
    page.fill("#token", "wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#message")).to_contain_text("token")
    page.fill("#token", settings.token)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#hosts")).to_contain_text("running")
    expect(page.locator("#sign-in")).to_be_hidden()
