"""Assembles the commands, and turns exceptions into messages and exit codes.

Every module of this package imports its heavy dependencies inside its commands, so that `--help`
is quick.
"""

import atexit
import gc
import io
import os
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from qpunet.cli import (
    cluster,
    delete_command,
    estimate_command,
    file_commands,
    result_commands,
    run_command,
    solve_command,
    sweep_commands,
    user,
    worker_commands,
)
from qpunet.cli.output import ExitCode, print_message
from qpunet.support.errors import InvalidInputError, QpunetError, RefusalError
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT
from qpunet.support.resource_limits import append_limits

_GC_THRESHOLD = 100_000
"""Imports allocate many objects and leave little garbage."""

app = typer.Typer(
    name="qpunet",
    no_args_is_help=True,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
app.command("run")(run_command.run_sweep)
app.command("plan")(file_commands.plan_sweep)
app.command("export")(file_commands.export_circuit)
app.command("submit")(file_commands.submit_sweep)
app.command("list")(sweep_commands.list_sweeps)
app.command("watch")(sweep_commands.watch_sweep)
app.command("results")(result_commands.show_results)
app.command("cancel")(sweep_commands.cancel_sweep)
app.command("prioritize", context_settings={"ignore_unknown_options": True})(  # For "-1".
    sweep_commands.prioritize_sweep
)
app.command("download")(sweep_commands.download_sweep)
app.command("delete")(delete_command.delete_sweeps)
app.command("rerun")(sweep_commands.rerun_sweep)
app.command("samples")(sweep_commands.download_samples)
app.command("report")(result_commands.write_report)
app.command("estimate")(estimate_command.estimate_sweep)
app.command("solve")(solve_command.solve_sweep)
app.command("merge")(result_commands.merge_results)
app.command("fit")(result_commands.fit_results)
app.command("dashboard")(sweep_commands.show_dashboard_url)
app.command("worker")(worker_commands.run_worker)


@app.command("setup")
def prepare_installation() -> None:
    """Compile the kernels and install etcd before a first run."""
    from qpunet.client import installation

    installation.prepare_installation(show_progress=True)


app.add_typer(cluster.app, name="cluster")
app.add_typer(user.app, name="user")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"qpunet {version('qpunet')}")
        raise typer.Exit


@app.callback()
def apply_global_options(
    config: Annotated[
        Path | None, typer.Option(help="The client file. Default: $QPUNET_CONFIG.")
    ] = None,
    version: Annotated[
        bool,
        typer.Option("--version", help="Show the version.", callback=_print_version, is_eager=True),
    ] = False,
) -> None:
    """Simulate Clifford circuits cut across QPUs with slow, noisy entanglement links.

    Exit codes: 0 success, 1 failure or cancellation of an awaited sweep, 2 invalid input, 3 a
    configuration was refused and none failed (for `worker`: the worker was refused), 130 interrupt.
    """
    if config is not None:
        os.environ["QPUNET_CONFIG"] = str(config)


def _get_exit_code(error: Exception) -> ExitCode:
    if isinstance(error, InvalidInputError):
        return ExitCode.INVALID_INPUT
    return ExitCode.REFUSED if isinstance(error, RefusalError) else ExitCode.FAILURE


def main() -> None:
    """Run the command in `sys.argv`. SIGTERM cleans up as Ctrl-C does."""
    atexit.register(gc.freeze)  # The last collections would take a tenth of a short command.
    gc.set_threshold(_GC_THRESHOLD)
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="qpunet")
    except (QpunetError, OSError) as error:
        print_message(f"{'refused' if isinstance(error, RefusalError) else 'error'}: {error}")
        sys.exit(_get_exit_code(error))
    except MemoryError:
        print_message(append_limits("error: the process ran out of memory"))
        sys.exit(ExitCode.FAILURE)
    except ImportError as error:  # A shared library cannot be mapped.
        print_message(append_limits(f"error: {error}"))
        sys.exit(ExitCode.FAILURE)
