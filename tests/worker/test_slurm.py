"""The example job array, on a real Slurm cluster of one node that runs as the current user."""

import contextlib
import getpass
import os
import secrets
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from qpunet.operations.ports import PortReservations
from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes, wait_until

pytestmark = pytest.mark.xdist_group("workers")

SCRIPT = Path(__file__).parents[2] / "examples" / "workers.sbatch"
SLURM_CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmdPort={ports[1]}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={directory}/munge.socket
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
NodeName={host} NodeAddr=127.0.0.1 CPUs=2 RealMemory=4096
PartitionName=main Nodes=ALL Default=YES
"""


@pytest.fixture
def run_slurm_command(tmp_path):
    with contextlib.ExitStack() as cleanup:
        # The paths of Unix sockets must be short.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        reservations = cleanup.enter_context(contextlib.closing(PortReservations()))
        configuration = SLURM_CONFIGURATION.format(
            host=socket.gethostname().partition(".")[0],
            ports=[reservations.choose_port("127.0.0.1", None) for _ in range(2)],
            user=getpass.getuser(),
            directory=directory,
        )
        (directory / "slurm.conf").write_text(configuration)
        (directory / "munge.key-file").touch(0o600)
        (directory / "munge.key-file").write_bytes(secrets.token_bytes(128))
        environment = os.environ | {
            "SLURM_CONF": str(directory / "slurm.conf"),
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin",
        }
        names = ("socket", "key-file", "pid-file", "seed-file")
        munge_options = [f"--{name}={directory}/munge.{name}" for name in names]
        for command in (["munged", "-Ff", *munge_options], ["slurmctld", "-D"], ["slurmd", "-D"]):
            daemon = cleanup.enter_context(subprocess.Popen(command, env=environment))
            cleanup.callback(daemon.terminate)
            wait_until((directory / "munge.socket").exists)

        def run_command(*arguments):
            return subprocess.check_output(arguments, env=environment, cwd=tmp_path, text=True)

        yield run_command
        run_command("scancel", "--partition=main")
        wait_until(lambda: not run_command("squeue", "--noheader"))


def test_the_example_job_array_computes_within_its_allocation(
    client, worker_file, run_slurm_command
):
    job_id = run_slurm_command(
        "sbatch", "--parsable", "--array=1-2", "--cpus-per-task=1", SCRIPT, worker_file
    )
    wait_until(lambda: len(client.get_cluster_status()["workers"]) == 2)
    [group] = client.get_cluster_status()["worker_groups"]
    assert (group["cores"], group["memory_limit_bytes"]) == (1, 1 << 30)
    sweep = create_sweep(sweep={"seed": [21, 22]})
    assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)
    run_slurm_command("scancel", job_id.strip())
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"))
    assert client.get_cluster_status()["workers"] == []
    logs = [path.read_text() for path in worker_file.parent.glob("qpunet-worker-*.log")]
    assert ['"stopping"' in log and "Traceback" not in log for log in logs] == [True, True]


@pytest.mark.parametrize("memory_option", ["--mem=2G", "--mem-per-cpu=1G"])
def test_the_tasks_of_a_step_divide_their_node(run_slurm_command, memory_option):
    script = (
        "from qpunet.support.processes.resources import *; print(count_cores(), get_memory_bytes())"
    )
    allocation = "salloc", "--ntasks=2", memory_option
    output = run_slurm_command(*allocation, "srun", sys.executable, "-c", script)
    assert output.splitlines() == [f"1 {1 << 30}"] * 2
