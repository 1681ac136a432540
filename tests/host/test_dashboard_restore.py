"""An open dashboard never shows a restored cluster's lower counts as current."""

from playwright.sync_api import expect

from qpunet import Client
from tests.host.test_dashboard import open_dashboard
from tests.support.browser import open_page
from tests.support.cluster import create_sweep
from tests.support.commands import run_qpunet
from tests.support.machines import (
    run_cluster_command,
    start_single_host,
    stop_clusters,  # noqa: F401
)


def test_page_keeps_its_counts_and_names_the_restore(tmp_path):
    old, new, backup = (tmp_path / name for name in ("old", "new", "backup"))
    start_single_host(old)
    run_qpunet("user", "add", "ada", "--output", tmp_path / "ada.toml", config=old / "client.toml")
    with (
        Client(tmp_path / "ada.toml") as client,
        open_page(client.settings.endpoints[0], ignore_https_errors=True) as page,
    ):
        sweep_id = client.submit(create_sweep(shots=987))
        run_cluster_command("backup", old, "--output", backup)
        run_cluster_command("down", old)
        run_cluster_command("up", old, "--cores", 2)
        client.wait_for_results(sweep_id)
        open_dashboard(page, client)
        row = page.locator(f"#history-{sweep_id}")
        expect(row).to_contain_text("completed")
        expected = row.text_content()

        page.context.set_offline(True)  # While the token is disabled, the page would sign out.
        run_cluster_command("down", old)
        run_cluster_command("restore", new, backup)
        start_single_host(new)
        with Client(new / "client.toml") as restored_client:
            assert restored_client.get_progress(sweep_id)["committed_shots"] == 0
            restored_client.enable_user("ada")
        page.context.set_offline(False)
        for _ in range(3):  # The first refresh gets 503, and the second ends before the third.
            page.wait_for_event("request", lambda request: "/v1/cluster" in request.url)
        assert row.text_content() == expected
        expect(page.locator("#message")).to_contain_text("restored from an older backup")
