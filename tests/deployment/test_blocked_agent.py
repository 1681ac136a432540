"""An agent whose event loop no longer runs."""

import signal

from qpunet.deployment.launcher import ClusterSize
from tests.support.cluster import RunningCluster, is_alive, wait_until

SPIN_ON_SIGNAL = """
import signal, sys

def spin_forever(*arguments):
    if signal.getitimer(signal.ITIMER_PROF)[0]:
        signal.setitimer(signal.ITIMER_PROF, 0.5)  # It only shortens a timer that is running.
    while True:
        pass

if "qpunet.server.main" in sys.orig_argv:
    signal.signal(signal.SIGUSR2, spin_forever)
"""


def test_a_spinning_agent_is_restarted_and_logs_its_stack(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SPIN_ON_SIGNAL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=1, cores=0)) as cluster:
        [agent] = cluster.list_processes(role="agent")
        agent.send_signal(signal.SIGUSR2)
        wait_until(lambda: not is_alive(agent))
        assert cluster.list_processes(role="agent") not in ([], [agent])
        assert "in spin_forever" in cluster.directory.get_log_file("host-0").read_text()
