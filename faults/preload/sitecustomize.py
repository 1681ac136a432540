"""Runs at the start of every Python process of a cluster under test."""

import os
import select
import sys
import time


def _sleep(duration_s: float) -> None:
    select.select([], [], [], duration_s)


if "FAKETIME_TIMESTAMP_FILE" in os.environ:
    # libfaketime 0.9.10 fails `time.sleep`, whose absolute monotonic deadline it shifts.
    time.sleep = _sleep  # type: ignore[assignment]

if hostname := os.environ.get("FAULTS_HOSTNAME", ""):
    import socket

    socket.gethostname = lambda: hostname

if defect := os.environ.get("FAULTS_DEFECT"):
    import defects  # type: ignore[import-not-found]

    defects.plant_defect(defect)

if "FAULTS_WORKER_FAULT" in os.environ:
    import worker_faults  # type: ignore[import-not-found]

    worker_faults.plant_worker_fault()

if "FAULTS_DISK_STALL_FILE" in os.environ:
    import disk_stalls  # type: ignore[import-not-found]

    disk_stalls.install_disk_stalls()

if "FAULTS_SUMS_ALL_BATCHES" in os.environ and "qpunet.host.main" in sys.orig_argv:
    from qpunet.control.scheduler import committer

    committer._SHARED_BURST_S = 0.0
