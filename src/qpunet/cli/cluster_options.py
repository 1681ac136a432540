"""Options that several cluster commands share."""

from pathlib import Path
from typing import Annotated

import typer

DEFAULT_MEMBER_PORT = 7420
MAX_HOST_COUNT = 128
MAX_QPU_NODE_COUNT = 4096

HostsOption = Annotated[
    int | None,
    typer.Option(
        min=1, max=MAX_HOST_COUNT, help="Hosts on this machine. Default: 3, or as before."
    ),
]
QpuNodesOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=MAX_QPU_NODE_COUNT,
        help="QPU processes on this machine. Default: two per core, at most 64.",
    ),
]
QpusPerNodeOption = Annotated[
    int | None,
    typer.Option(min=1, help="Simulated QPUs in one process. Default: one, if there are enough."),
]
_LIMITS = "that the affinity mask, cgroup and Slurm allow"
CoresOption = Annotated[
    int | None,
    typer.Option(
        min=1, max=1024, help=f"The cores to size the processes for. Default: all {_LIMITS}."
    ),
]
HostCoresOption = Annotated[
    int | None,
    typer.Option(
        min=0,
        max=1024,
        help=f"The cores to compute on. 0 leaves that to workers. Default: all {_LIMITS}.",
    ),
]
MemoryLimitOption = Annotated[
    int | None,
    typer.Option(
        "--memory-limit-mib",
        min=1,
        help="For one compilation, and for one batch's part on this machine. Default: half of "
        "the machine's memory, or of a lower cgroup or Slurm limit.",
    ),
]
DataDirectoryOption = Annotated[
    Path,
    typer.Option("--data-dir", file_okay=False, help="This machine's state.", show_default=False),
]
EtcdOption = Annotated[
    Path | None,
    typer.Option("--etcd", help="The etcd program. Default: from PATH, else installed once."),
]
MemberPortOption = Annotated[
    int,
    typer.Option(min=1, max=65532, help="The port for clients. Hosts use the next three."),
]
NameOption = Annotated[str | None, typer.Option(help="The host's name in the cluster.")]
ClientFileOption = Annotated[
    Path | None,
    typer.Option("--output", dir_okay=False, help="Write the client file here, not to stdout."),
]
