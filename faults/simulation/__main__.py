"""The simulation's commands. Run `python -m faults.simulation --help`."""

import gc
import logging
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from typing import Annotated

import typer

from faults.simulation.bugs import BUGS, DETECTABLE_BUG_NAMES, OPERATOR_BUGS, plant_bug
from faults.simulation.operator_schedules import run_operator_schedule
from faults.simulation.schedule import run_schedule
from faults.simulation.scripts import SCRIPTS
from faults.simulation.world import ViolationError

app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, add_completion=False)
_BugName = Annotated[str | None, typer.Option(help=", ".join(BUGS | OPERATOR_BUGS))]
_Operator = Annotated[bool, typer.Option(help="Use the schedules of replacements and recoveries.")]


@app.callback()
def configure_process() -> None:
    """Check the replication protocol on simulated clusters."""
    logging.disable()
    gc.set_threshold(50_000)


def _run_seeds(run: Callable[[int], Counter[str]], seeds: range) -> Counter[str]:
    counts, start_time = Counter({"schedules": len(seeds), "violations": 0}), time.process_time()
    for seed in seeds:
        try:
            counts.update(run(seed))
        except ViolationError as error:
            counts["violations"] += 1
            print(f"seed {seed}: {error}", flush=True)
    counts["CPU seconds"] = round(time.process_time() - start_time)
    return counts


def _find_bug(seeds: range, name: str) -> bool:
    with plant_bug(name):
        schedules: dict[str, Callable[[], object]] = (
            {"script": SCRIPTS[name]} if name in SCRIPTS else {}
        )
        run_seed = run_operator_schedule if name in OPERATOR_BUGS else run_schedule
        schedules |= {f"seed {seed}": partial(run_seed, seed) for seed in seeds}
        for label, run in schedules.items():
            try:
                run()
            except ViolationError as error:
                print(f"{name}: {label}: {error}", flush=True)
                return True
    print(f"{name}: not found", flush=True)
    return False


@app.command("run")
def run_schedules(
    first_seed: int = 0, count: int = 2000, processes: int = 1, operator: _Operator = False
) -> None:
    """Run the schedules of consecutive seeds, and exit with code 1 after any violation."""
    shards = [range(first_seed + i, first_seed + count, processes) for i in range(processes)]
    totals = Counter[str]()
    with ProcessPoolExecutor(processes, initializer=configure_process) as pool:
        for counts in pool.map(
            partial(_run_seeds, run_operator_schedule if operator else run_schedule), shards
        ):
            totals.update(counts)
    print(", ".join(f"{value} {label}" for label, value in totals.items()))
    raise typer.Exit(1 if totals["violations"] else 0)


@app.command("bugs")
def find_bugs(
    first_seed: int = 0, count: int = 10_000, processes: int = 1, bug: _BugName = None
) -> None:
    """Print the script or first seed that finds each planted bug. A miss gives exit code 1."""
    find_bug = partial(_find_bug, range(first_seed, first_seed + count))
    with ProcessPoolExecutor(processes, initializer=configure_process) as pool:
        results = list(
            pool.map(find_bug, [bug] if bug else [*DETECTABLE_BUG_NAMES, *SCRIPTS, *OPERATOR_BUGS])
        )
    raise typer.Exit(0 if all(results) else 1)


@app.command("replay")
def replay_schedule(seed: int, bug: _BugName = None, operator: _Operator = False) -> None:
    """Print every fault, event and instruction of one schedule."""
    with plant_bug(bug) if bug else nullcontext():
        (run_operator_schedule if operator else run_schedule)(seed, print)


if __name__ == "__main__":
    app()
