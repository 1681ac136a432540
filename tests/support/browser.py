"""A page in a real browser."""

import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.cluster import wait_until

_TIMEOUT_MS = 120_000
IN_EACH_BROWSER = pytest.mark.parametrize("page", ["chromium", "firefox"], indirect=True)
_LAUNCH_OPTIONS = {
    "chromium": {"args": ["--disable-gpu", "--disable-quic"]},
    "firefox": {"channel": "moz-firefox"},  # An unpatched Firefox, through WebDriver BiDi.
}
_ALTERNATIVE_PROGRAMS = {"chromium": "chromium-browser", "firefox": "firefox-esr"}
_PAGE_OPTIONS = {"viewport": {"width": 1400, "height": 900}}


@contextlib.contextmanager
def open_page(allowed_prefix, browser_name="chromium", **page_options):
    """Yield a page. Fail if a script raises, or if it requests a URL without `allowed_prefix`."""
    executable = shutil.which(browser_name) or shutil.which(_ALTERNATIVE_PROGRAMS[browser_name])
    if executable is None:
        pytest.skip(f"{browser_name} is not on PATH")
    problems = []

    def check_request(request):
        if not request.url.startswith((allowed_prefix, "data:", "blob:")):
            problems.append(request.url)

    expect.set_options(timeout=_TIMEOUT_MS)
    with tempfile.TemporaryDirectory() as directory, sync_playwright() as playwright:
        options = _LAUNCH_OPTIONS[browser_name] | {"downloads_path": directory}
        browser = playwright[browser_name].launch(executable_path=executable, **options)
        page = browser.new_context(**_PAGE_OPTIONS | page_options).new_page()
        page.download_directory = Path(directory) if browser_name == "firefox" else None
        page.context.set_default_timeout(_TIMEOUT_MS)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", check_request)
        yield page
        browser.close()
    assert problems == []


def read_traces(page, chart_id):
    """Return the x and y values of each trace in a chart's legend, by name."""
    traces = page.locator(f"#{chart_id} .plot").evaluate("plot => plot.data")
    return {t.get("name"): (t.get("x"), t["y"]) for t in traces if t.get("showlegend", True)}


def read_plan_changes(page):
    """Return the x and y values of the frames of each visible curve."""
    traces = page.locator("#curves .plot").evaluate("plot => plot.data")
    frames = (trace for trace in traces if trace["marker"]["symbol"] == "square-open")
    return [(trace["x"], trace["y"]) for trace in frames if trace.get("visible", True) is True]


def _take_complete_file(directory):
    """Until Firefox has written a file, it is empty and has a `.part` beside it."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        (path,) = directory.iterdir()
        if path.suffix != ".part" and (content := path.read_bytes()):
            path.unlink()
            return path.name, content
    return None


def download_file(page, button):
    """Click `button`, and return the name and the content of the file that it saves."""
    if directory := page.download_directory:  # Firefox reports no download event for a blob.
        button.click()
        return wait_until(lambda: page.evaluate("true") and _take_complete_file(directory))
    with page.expect_download() as download:
        button.click()
    return download.value.suggested_filename, download.value.path().read_bytes()


def measure_overflow(page):
    """Return the pixels by which the page is wider than the window."""
    return page.evaluate("document.documentElement.scrollWidth - innerWidth")
