"""A page in a real browser."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

_TIMEOUT_MS = 120_000
_ARGUMENTS = ["--disable-gpu", "--disable-quic"]


@contextlib.contextmanager
def open_page(allowed_prefix):
    """Yield a page. Fail if a script raises, or if it requests a URL without `allowed_prefix`."""
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable is None:
        pytest.skip("chromium is not on PATH")
    problems = []

    def check_request(request):
        if not request.url.startswith((allowed_prefix, "data:", "blob:")):
            problems.append(request.url)

    expect.set_options(timeout=_TIMEOUT_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=_ARGUMENTS)
        page = browser.new_page(viewport={"width": 1400, "height": 900})
        page.set_default_timeout(_TIMEOUT_MS)
        page.on("pageerror", problems.append)
        page.on("request", check_request)
        yield page
        browser.close()
    assert problems == []


def get_chart(page, title):
    """Return the locator of the chart with `title`."""
    return page.locator("section.card", has=page.get_by_role("heading", name=title))


def read_traces(page, title):
    """Return the Plotly traces of the chart with `title`, by name."""
    traces = get_chart(page, title).locator(".plot").evaluate("plot => plot.data")
    return {trace.get("name"): trace for trace in traces}
