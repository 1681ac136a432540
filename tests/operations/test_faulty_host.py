"""One of three machines miscounts every batch that its host computes."""

import os

from qpunet import Client
from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes, wait_until
from tests.support.machines import Machines, stop_clusters  # noqa: F401

WRONG_TALLY = """
import sys

if "qpunet.host.main" in sys.orig_argv and "h2" in sys.orig_argv:
    from msgspec.structs import replace
    from qpunet.support.leases.reports import BatchFinished

    pack = BatchFinished.pack

    def pack_with_fault(report):
        tally = replace(report.result.tally, errors=report.result.tally.errors ^ 1)
        return pack(replace(report, result=replace(report.result, tally=tally)))

    BatchFinished.pack = pack_with_fault
"""


def test_a_miscounting_host_decides_no_count_and_still_votes(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(WRONG_TALLY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    machines = Machines(tmp_path, ("--cores", 1)).start_cluster(3)
    with Client(machines.client_file) as client:

        def run_sweep(first_seed):
            sweep = create_sweep(sweep={"seed": list(range(first_seed, first_seed + 4))})
            results = client.run(sweep)
            assert get_outcomes(results) == compute_outcomes(sweep)
            assert not any(x["disputed"] for x in results.configurations)

        def is_excluded():
            run_sweep(next(seeds))
            return "it has stopped computing" in str(client.get_cluster_status()["hosts"])

        seeds = iter(range(0, 1000, 4))
        wait_until(is_excluded, timeout=600)
        machines.stop_hosts(1)
        run_sweep(next(seeds))
