"""The `solve` command."""

import re
from pathlib import Path
from typing import Annotated

import typer

import qpunet
from qpunet.cli.cluster_options import CoresOption
from qpunet.cli.file_commands import SweepFileArgument
from qpunet.cli.output import Format, FormatOption, print_json, print_message, print_rich
from qpunet.cli.run_command import connect_or_start
from qpunet.cli.run_records import lock_output
from qpunet.cli.stored_results import save_other_solutions
from qpunet.support.errors import InvalidInputError


def solve_sweep(
    sweep_file: SweepFileArgument,
    vary: Annotated[
        str, typer.Option(metavar="KEY=LOW:HIGH", help="The numeric key, and its range.")
    ],
    target: Annotated[float, typer.Option(metavar="RATE", help="The error rate per round.")],
    output: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            file_okay=False,
            help="For solutions.json and report.html. Default: the file's stem plus -solve.",
        ),
    ] = None,
    precision: Annotated[float, typer.Option(help="Of the estimates near the target.")] = 1.3,
    cores: CoresOption = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Find the value of one key at which each configuration's error rate meets a target.

    Where the file has both bases, the rate is X plus Z. Uses a cluster as `run` does. After an
    interruption, the same command resumes.
    """
    from qpunet.client.solving import Solver

    if (match := re.fullmatch(r"([^=]+)=([^:]+):([^:]+)", vary)) is None:
        raise InvalidInputError(
            f"--vary {vary!r}: expected KEY=LOW:HIGH, such as link.fidelity=0.9:0.999"
        )
    sweep, ends = qpunet.Sweep.from_file(sweep_file), (match[2].strip(), match[3].strip())
    solver = Solver(sweep, match[1], ends, target, precision)
    output = output or Path(f"{sweep_file.stem}-solve")
    with connect_or_start(output / "cluster", {"cores": cores} if cores else {}) as client:
        try:
            solutions = solver.solve(client, show_progress=True)
        except KeyboardInterrupt:
            print_message("The current step is not cancelled: the same command resumes it.")
            raise
    with lock_output(output):
        save_other_solutions(output, solutions)
        solutions.write_files(output)
    (print_json if output_format == Format.JSON else print_rich)(solutions)
    print_message(f"Wrote solutions.json and report.html to {output}")
