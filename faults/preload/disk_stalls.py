"""Blocks a process's syncs and SQLite commits while the file `FAULTS_DISK_STALL_FILE` exists."""

import os
import sqlite3
import time
from typing import Any


def _wait_for_disk() -> None:
    while os.path.exists(os.environ["FAULTS_DISK_STALL_FILE"]):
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
