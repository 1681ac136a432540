"""What a compilation checks before it writes programs."""

import errno
import json
import shutil
from types import SimpleNamespace

import pytest

from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import CompileTask
from qpunet.control.ledger.entry_parts import MAX_ENTRY_BYTES
from qpunet.spec.configuration import hash_circuit_text
from qpunet.support.errors import RefusalError
from qpunet.support.leases import reports


def compile_circuit(directory, text, **options):
    circuit = {"digest": hash_circuit_text(text), "name": "circuit"}
    settings = json.dumps({"circuit": circuit, "network": {"qpu_count": 2}})
    return run_task(CompileTask(settings, text.encode(), str(directory), str(directory), **options))


def test_a_batch_with_too_many_counts_is_refused(tmp_path, monkeypatch):
    assert reports.MAX_REPORT_BYTES * 4 / 3 < MAX_ENTRY_BYTES - (1 << 20)
    monkeypatch.setattr(reports, "MAX_REPORT_BYTES", 800)
    text = "H 0\nCX 0 1\nREPEAT 101 {\nM 0\n}\n"
    with pytest.raises(RefusalError, match="101 counts, and the limit is 100"):
        compile_circuit(tmp_path, text)
    assert compile_circuit(tmp_path, text + "OBSERVABLE_INCLUDE(0) rec[-1] rec[-2]").plan


def test_a_host_writes_no_programs_into_the_ledgers_last_space(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    with pytest.raises(OSError, match="exceed half of the 1,000 free bytes") as error:
        compile_circuit(tmp_path, "H 0\nCX 0 1\nM 0 1", spares_disk=True)
    assert error.value.errno == errno.ENOSPC and not list(tmp_path.glob("qpu-*"))
