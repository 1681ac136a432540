"""The commands that take a sweep file."""

from __future__ import annotations

import json
import os
from pathlib import Path
from typing import Annotated

import typer

import qpunet
from qpunet.analysis.output_files import write_output_file
from qpunet.cli.output import (
    Format,
    FormatOption,
    exit_with_verdict,
    print_results,
    print_rich,
)
from qpunet.cli.sweep_commands import IdempotencyKeyOption, print_dry_run, print_sweep_id
from qpunet.support.errors import InvalidInputError
from qpunet.support.interrupts import enforce_interrupts

SweepFileArgument = Annotated[Path, typer.Argument(metavar="SWEEP_FILE", show_default=False)]


@enforce_interrupts()
def plan_sweep(
    sweep_file: SweepFileArgument,
    index: Annotated[int | None, typer.Option(help="Plan only this configuration.")] = None,
    explain: Annotated[
        bool, typer.Option("--explain", help="Explain every plan, and suggest better settings.")
    ] = False,
    distance: Annotated[
        bool, typer.Option("--distance", help="Find the circuit distance before and after the cut.")
    ] = False,
    write_partition: Annotated[
        Path | None, typer.Option(help="Write one plan's partition to a .json or .csv file.")
    ] = None,
    write_plan: Annotated[
        Path | None, typer.Option(help="Write one plan to a JSON file that plan.file can name.")
    ] = None,
    resolve_policy: Annotated[
        bool,
        typer.Option("--resolve-policy", help="List the order and every timer in that plan file."),
    ] = False,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Processes to plan in. Default: one per core.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Show each plan, its cost and its budget verdict. Needs no cluster and takes no shots."""
    sweep = qpunet.Sweep.from_file(sweep_file)
    from qpunet.analysis.explanation import explain_plans
    from qpunet.spec.partition_files import format_partition_file, get_partition_suffix

    is_single = index is not None or len(sweep) == 1
    if (write_partition or write_plan) and not is_single:
        option = "--write-plan" if write_plan else "--write-partition"
        raise InvalidInputError(
            f"{option} needs --index: {sweep_file} has {len(sweep)} configurations"
        )
    if resolve_policy and not write_plan:
        raise InvalidInputError("--resolve-policy needs --write-plan")
    if write_partition:
        get_partition_suffix(write_partition)
        if write_plan and os.path.realpath(write_plan) == os.path.realpath(write_partition):
            raise InvalidInputError(f"--write-plan and --write-partition both name {write_plan}")
    plans = sweep.plan(
        index=index,
        with_distance=distance,
        with_suggestions=explain,
        write_plan=write_plan,
        resolve_policy=resolve_policy,
        worker_count=workers,
        show_progress=True,
    )
    if output_format == Format.TEXT and (explain or is_single):
        print_rich(explain_plans(plans))
    if output_format == Format.JSON or not is_single:
        print_results(plans, output_format)
    if write_partition and (plan := plans.configurations[0]["plan"]):
        if plan["partition"] is None:
            raise InvalidInputError(
                "the circuit's qubit indices are too large for a partition file"
            )
        text = format_partition_file(write_partition, plan["partition"])
        write_output_file(write_partition, text)
    exit_with_verdict(plans.configurations)


@enforce_interrupts()
def export_circuit(
    sweep_file: SweepFileArgument,
    index: Annotated[int, typer.Option(help="The configuration's index in the sweep.")] = 0,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="A file to write. Default: stdout.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Print the explicit distributed circuit as Stim text."""
    text = qpunet.Sweep.from_file(sweep_file).export(index)
    if output_format == Format.JSON:
        text = json.dumps({"index": index, "circuit": text}) + "\n"
    if output is None:
        print(text, end="")
    else:
        write_output_file(output, text)


def submit_sweep(
    sweep_file: SweepFileArgument,
    idempotency_key: IdempotencyKeyOption = None,
    priority: Annotated[
        int | None, typer.Option(help="Of your sweeps, the highest runs first. Default: 0.")
    ] = None,
    tags: Annotated[
        list[str] | None, typer.Option("--tag", help="For `list --tag`. It may be repeated.")
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only print the expected CPU time and finish time.")
    ] = False,
    output_format: FormatOption = Format.JSON,
) -> None:
    """Submit a sweep and print its ID once it is durable. The default key is its content."""
    sweep = qpunet.Sweep.from_file(sweep_file)
    with qpunet.Client() as client:
        if is_dry_run:
            forecast = client.dry_run(sweep, priority=priority or 0, tags=tags or ())
            print_dry_run(forecast, output_format)
            return
        if idempotency_key is None:
            sweep_id = client.submit_or_resume(sweep, priority=priority, tags=tags or ())
        else:
            sweep_id = client.submit(
                sweep, idempotency_key=idempotency_key, priority=priority or 0, tags=tags or ()
            )
            if priority is not None and priority != client.get_progress(sweep_id)["priority"]:
                client.prioritize(sweep_id, priority)
    print_sweep_id(sweep_id, output_format)
