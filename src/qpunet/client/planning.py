"""Plans a sweep's configurations without a cluster. The compiler is loaded only for new plans."""

import functools
import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from qpunet.analysis.results import Results
from qpunet.client.subprocesses import LazyFunction, run_in_subprocesses
from qpunet.simulation.compiler.cache import StageCache
from qpunet.spec.results import build_sweep_results
from qpunet.spec.submission import Submission
from qpunet.support.arrays import Array
from qpunet.support.paths import get_plan_cache_directory
from qpunet.support.processes.resources import count_cores


def plan_sweep(
    submission: Submission,
    indices: Sequence[int],
    *,
    with_distance: bool,
    with_suggestions: bool,
    write_plan: Path | None,
    resolve_policy: bool,
    process_count: int | None,
    show_progress: bool,
) -> Results:
    """Return the plans of the configurations at `indices`. See `Sweep.plan`."""

    def plan_configurations() -> dict[str, Array]:
        tasks = [
            functools.partial(
                LazyFunction("qpunet.client.plan_tasks:plan_configuration"),
                index,
                submission.configurations[index],
                submission.get_circuit_text(submission.configurations[index]),
                submission.get_plan_file_text(submission.configurations[index]),
                cache_directory=directory,
                with_distance=with_distance,
                with_suggestions=with_suggestions,
                write_plan=write_plan,
                resolve_policy=resolve_policy,
                thread_count=max((process_count or count_cores()) // len(indices), 1),
            )
            for index in indices
        ]
        plans = run_in_subprocesses(
            tasks, "Planning", process_count=process_count, show_progress=show_progress
        )
        return {"json": np.frombuffer(json.dumps(plans).encode(), np.uint8)}

    directory = get_plan_cache_directory()
    configurations = [submission.configurations[index].model_dump_json() for index in indices]
    key_parts = (configurations, list(indices), with_distance, with_suggestions)
    cache = StageCache(None if write_plan else directory, "plans")
    plans = json.loads(cache.get_arrays(key_parts, plan_configurations)["json"].tobytes())
    return Results(build_sweep_results(None, submission.name, submission.swept_keys, plans))
