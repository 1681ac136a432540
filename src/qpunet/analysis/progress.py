"""Progress on stderr: a bar where Rich can draw one, and otherwise occasional lines."""

import contextlib
import datetime
import importlib.util
import math
import sys
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from typing import Any, TypeVar

from rich.console import Console
from rich.progress import (
    BarColumn,
    Progress,
    TaskProgressColumn,
    TextColumn,
    TimeElapsedColumn,
)

from qpunet.analysis.formatting import make_printable
from qpunet.spec.states import FINAL_STATES

_Item = TypeVar("_Item")
_LOG_INTERVAL_S = 10.0


class _ProgressBar:
    """One bar with a line of text beside it."""

    def __init__(self, is_enabled: bool) -> None:
        # Rich draws in a notebook only through ipywidgets.
        force_jupyter = None if importlib.util.find_spec("ipywidgets") else False
        self._console = Console(stderr=True, quiet=not is_enabled, force_jupyter=force_jupyter)
        self._is_animated = is_enabled and (sys.stderr.isatty() or self._console.is_jupyter)
        self.display = Progress(
            BarColumn(bar_width=20),
            TaskProgressColumn(),
            TimeElapsedColumn(),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            transient=True,
            redirect_stdout=False,
            disable=not self._is_animated,
        )
        self._task = self.display.add_task("", total=None)
        self._next_log_time = 0.0
        self._logged_text = ""

    def update(self, completed: int, total: int, text: str) -> None:
        self.display.update(self._task, completed=completed, total=total, description=text)
        is_due = time.monotonic() > self._next_log_time or completed == total
        if not self._is_animated and is_due and text != self._logged_text:
            self._next_log_time, self._logged_text = time.monotonic() + _LOG_INTERVAL_S, text
            self._console.out(text, highlight=False)


@contextlib.contextmanager
def _open_bar(is_enabled: bool) -> Iterator[_ProgressBar]:
    bar = _ProgressBar(is_enabled)
    with contextlib.nullcontext() if bar.display.disable else bar.display:
        yield bar


def _count_runs(progress: Mapping[str, Any]) -> tuple[int, int]:
    """Return the estimates' committed runs, and the runs that they are now expected to need."""
    estimates = [entry["estimate"] for entry in progress["configurations"] if entry["estimate"]]
    return (
        sum(estimate["run_count"] for estimate in estimates),
        sum(estimate["target_run_count"] for estimate in estimates),
    )


def _find_wait_reason(progress: Mapping[str, Any]) -> str | None:
    """Return the first `reason` of what is running, or if nothing is, of what is queued."""
    entries = progress["configurations"]
    running, queued = (
        [x for x in entries if state in (x["state"], (x.get("estimate") or {}).get("state"))]
        for state in ("running", "queued")
    )
    waiting = running or queued
    return next((x["reason"] for x in waiting if x["reason"] and x["state"] != "cancelled"), None)


def _describe_progress(progress: Mapping[str, Any]) -> str:
    counts = (f"{count} {state}" for state, count in progress["state_counts"].items() if count)
    text = f"{progress['committed_shots']:,} shots committed"
    if decoded_count := progress.get("uncommitted_shots"):
        text += f", {decoded_count:,} more decoded"
    if held_count := progress.get("held_shots"):
        text += f", {held_count:,} awaiting an audit"
    text += f"; {', '.join(counts)}"
    for key, template in (
        ("seconds_until_start", "starts in about {}"),
        ("remaining_seconds", "about {} left"),
    ):
        if seconds := progress.get(key):
            text += "; " + template.format(
                datetime.timedelta(seconds=math.ceil(min(seconds, 1e10)))
            )
    if count := progress.get("active_estimate_count"):
        text += f"; estimating {count}, {_count_runs(progress)[0]:,} runs committed"
    if reason := _find_wait_reason(progress):
        text += f" ({reason})"
    return make_printable(text)


def _count_work(progress: Mapping[str, Any]) -> tuple[int, int]:
    """Return the finished and the total shots, or runs once only estimates remain."""
    settled_shots = sum(
        entry["requested_shots" if entry["state"] in FINAL_STATES else "committed_shots"]
        for entry in progress["configurations"]
    )
    if settled_shots == progress["requested_shots"] and progress.get("active_estimate_count"):
        return _count_runs(progress)
    return settled_shots + progress.get("uncommitted_shots", 0), progress["requested_shots"]


@contextlib.contextmanager
def display_progress(*, is_enabled: bool) -> Iterator[Callable[[Mapping[str, Any]], None]]:
    """Yield a function that shows a value of `Client.get_progress`."""
    with _open_bar(is_enabled) as bar:
        yield lambda progress: bar.update(*_count_work(progress), _describe_progress(progress))


def track_items(
    items: Iterable[_Item], item_count: int, activity: str, *, is_enabled: bool
) -> Generator[_Item, None, None]:
    """Yield `items`, and show how many of `item_count` the caller has finished with."""
    with _open_bar(is_enabled) as bar:
        bar.update(0, item_count, f"{activity}: 0 of {item_count}")
        for count, item in enumerate(items, start=1):
            yield item
            bar.update(count, item_count, f"{activity}: {count} of {item_count}")
