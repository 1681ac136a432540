"""Does the one-time work of a first run ahead of it, in parallel.

Numba compiles a kernel on its first call, so each task runs a tiny input through one stage. The
tasks start in different stages, and find the others' kernels on disk when they get to those.
"""

import functools
import importlib
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from qpunet.client.subprocesses import run_in_subprocesses
from qpunet.simulation.pipeline.example_plans import EXAMPLE_CIRCUIT, EXAMPLE_SETTINGS

_KERNEL_MODULES = (
    "decoding.models",
    "decoding.tally",
    "engine.links",
    "engine.frames",
    "estimation.model_file",
)


def _load_kernels(module_name: str) -> None:
    importlib.import_module(f"qpunet.simulation.{module_name}").load_kernels()


def _compile_plan(settings: dict[str, Any]) -> None:
    from qpunet.simulation.pipeline.compilation import compile_configuration
    from qpunet.spec.configuration import Configuration

    compiled = compile_configuration(Configuration.model_validate(settings), None)
    with tempfile.TemporaryDirectory() as directory:
        compiled.write_programs(Path(directory))


def _build_decoder_model() -> None:
    from qpunet.simulation.circuit.generators import generate_circuit_text
    from qpunet.simulation.circuit.parser import parse_circuit
    from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model

    circuit = parse_circuit(generate_circuit_text(**EXAMPLE_CIRCUIT))
    add_lookup_tables(build_decoder_model("auto", circuit))


def _install_etcd() -> None:
    from qpunet.control.replication.etcd.binary import find_etcd

    find_etcd()


def prepare_installation(*, show_progress: bool) -> None:
    """Fill the user's cache with compiled kernels, and with etcd unless that is installed."""
    tasks: list[Callable[[], None]] = [
        *(functools.partial(_load_kernels, name) for name in _KERNEL_MODULES),
        _build_decoder_model,
        *(functools.partial(_compile_plan, settings) for settings in EXAMPLE_SETTINGS),
        _install_etcd,
    ]
    run_in_subprocesses(tasks, "Compiling kernels", process_count=None, show_progress=show_progress)
