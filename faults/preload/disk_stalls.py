"""Blocks syncs and SQLite commits while `FAULTS_DISK_STALL_FILE` is empty or names the host."""

import contextlib
import os
import sqlite3
import sys
import time
from pathlib import Path
from typing import Any


def _wait_for_disk() -> None:
    with contextlib.suppress(FileNotFoundError):
        while Path(os.environ["FAULTS_DISK_STALL_FILE"]).read_text() in ("", *sys.orig_argv):
            time.sleep(0.05)


def install_disk_stalls() -> None:
    """Wrap `os.fsync` and `sqlite3.connect`."""
    fsync, connect = os.fsync, sqlite3.connect

    def sync_file(descriptor: Any) -> None:
        _wait_for_disk()
        fsync(descriptor)

    def delay_commit(statement: str) -> None:
        if statement == "COMMIT":
            _wait_for_disk()

    def open_database(*arguments: Any, **keywords: Any) -> Any:
        connection = connect(*arguments, **keywords)
        connection.set_trace_callback(delay_commit)
        return connection

    os.fsync, sqlite3.connect = sync_file, open_database  # type: ignore[assignment]
