"""Simulation of Clifford circuits cut across a network of QPUs.

The public names are imported on first use, so that the command line and nodes start quickly.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from qpunet.analysis.results import Results
    from qpunet.analysis.solutions import Solutions
    from qpunet.client.cluster_client import Client
    from qpunet.client.local_cluster import LocalCluster
    from qpunet.client.sweep import Sweep
    from qpunet.support.errors import (
        InvalidInputError,
        QpunetError,
        RefusalError,
        SweepDeletedError,
    )

__all__ = [
    "Client",
    "InvalidInputError",
    "LocalCluster",
    "QpunetError",
    "RefusalError",
    "Results",
    "Solutions",
    "Sweep",
    "SweepDeletedError",
]

_MODULE_NAMES = {
    "Client": "client.cluster_client",
    "InvalidInputError": "support.errors",
    "LocalCluster": "client.local_cluster",
    "QpunetError": "support.errors",
    "RefusalError": "support.errors",
    "Results": "analysis.results",
    "Solutions": "analysis.solutions",
    "Sweep": "client.sweep",
    "SweepDeletedError": "support.errors",
}


def __getattr__(name: str) -> object:
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_MODULE_NAMES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
