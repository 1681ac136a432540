"""A cluster on this machine, for the life of a `with` block or of the calling process."""

import atexit
import contextlib
import importlib
import os
import shutil
import tempfile
from pathlib import Path
from typing import Self

from qpunet.operations import launcher
from qpunet.operations.client_file import CLIENT_FILE_NAME

_CLIENT_MODULES = (
    "qpunet.client.cluster_client",
    "httpcore",
    "qpunet.analysis.progress",
    "qpunet.analysis.report",
    "qpunet.analysis.text_report",
    "scipy.special",
)
"""What submitting a sweep and showing its results import."""


def _import_client_modules() -> None:
    for module_name in _CLIENT_MODULES:
        importlib.import_module(module_name)


class LocalCluster:
    """Starts every process of a cluster on this machine, and returns when it is ready.

    The processes end with `close`, or with the calling process. Users of one `data_directory`
    share its cluster, which ends with the last of them. One from `cluster up` is left running.

    Args:
        data_directory: where sweeps and results are kept. A later cluster resumes from it. By
            default, a temporary directory that `close` removes.
        hosts: the number of agents. By default 3, or as many as the directory has.
        qpu_nodes: the number of QPU processes. By default, two per core and at most 64.
        qpus_per_node: simulated QPUs in one process. By default one, if there are enough nodes.
        cores: the cores to size the cluster for. By default, all.
        memory_limit_mib: for one compilation or one batch. By default, half of the memory.
        etcd: the etcd program. By default from `PATH`, else installed once.

    Attributes:
        client: a client with an administrator's token.
        client_file: the path for `QPUNET_CONFIG`.
    """

    def __init__(
        self,
        data_directory: str | os.PathLike[str] | None = None,
        *,
        hosts: int | None = None,
        qpu_nodes: int | None = None,
        qpus_per_node: int | None = None,
        cores: int | None = None,
        memory_limit_mib: int | None = None,
        etcd: str | os.PathLike[str] | None = None,
    ) -> None:
        memory_limit_bytes = memory_limit_mib and memory_limit_mib << 20
        size = launcher.ClusterSize(hosts, qpu_nodes, qpus_per_node, cores, memory_limit_bytes)
        etcd_path = None if etcd is None else Path(etcd)
        with contextlib.ExitStack() as cleanup:
            if data_directory is None:
                data_directory = tempfile.mkdtemp(prefix="qpunet-")
                cleanup.callback(shutil.rmtree, data_directory, ignore_errors=True)
            self.data_directory = Path(data_directory).absolute()
            self.client_file = self.data_directory / CLIENT_FILE_NAME
            settings = launcher.start_local_cluster(
                self.data_directory,
                size,
                etcd_path=etcd_path,
                prepare_client=_import_client_modules,
            )
            cleanup.callback(launcher.release_local_cluster, self.data_directory)
            from qpunet.client.cluster_client import Client

            self.client = cleanup.enter_context(Client(settings))
            self._cleanup = cleanup.pop_all()
        self._owner_pid = os.getpid()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop the cluster, and return when its processes have ended. A forked child leaves it."""
        if os.getpid() == self._owner_pid:
            self._cleanup.close()
        atexit.unregister(self.close)
