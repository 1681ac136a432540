"""Plans a sweep's configurations in worker processes."""

import contextlib
import os
import signal
import tempfile
from collections.abc import Generator, Sequence
from concurrent.futures import as_completed
from pathlib import Path

import loky

from qpunet.analysis.progress import track_items
from qpunet.analysis.results import Results
from qpunet.errors import InvalidInputError, QpunetError, RefusalError
from qpunet.processes import SINGLE_THREAD_ENVIRONMENT, exit_with_parent
from qpunet.spec.configuration import Configuration
from qpunet.spec.results import Document, build_configuration_result, build_sweep_results
from qpunet.spec.submission import Submission

_Task = tuple[int, Configuration, str | None, Path, bool]


def _build_plan(
    configuration: Configuration, text: str | None, cache_directory: Path, with_distance: bool
) -> Document:
    from qpunet.api.distance import compare_distances
    from qpunet.compiler import pipeline

    if not with_distance:
        return pipeline.plan_configuration(configuration, text, cache_directory)
    compiled = pipeline.compile_configuration(configuration, text, cache_directory)
    distances = compare_distances(configuration, text, compiled.export())
    return {**compiled.summary, "circuit_distance": distances}


def _plan_configuration(task: _Task) -> Document:
    """Return a result in which the pilot run's predictions stand in for measured figures."""
    index, configuration, *_ = task
    try:
        plan = _build_plan(*task[1:])
    except RefusalError as error:
        return build_configuration_result(index, configuration, "refused", str(error))
    except InvalidInputError as error:
        raise InvalidInputError(f"configuration {index}: {error}") from None
    result = build_configuration_result(index, configuration, "completed", plan=plan)
    return result | {key: value for key, value in plan["predicted"].items() if key in result}


def _initialize_worker(parent_id: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    exit_with_parent(parent_id)


def _run_tasks(tasks: list[_Task], worker_count: int) -> Generator[Document, None, None]:
    """Yield results as they finish. Unlike multiprocessing, loky needs no main guard."""
    if worker_count == 1:
        yield from map(_plan_configuration, tasks)
        return
    executor = loky.ProcessPoolExecutor(
        worker_count,
        initializer=_initialize_worker,
        initargs=(os.getpid(),),
        env=SINGLE_THREAD_ENVIRONMENT,
    )
    try:
        for future in as_completed([executor.submit(_plan_configuration, task) for task in tasks]):
            yield future.result()
    except loky.BrokenProcessPool as error:
        raise QpunetError(
            f"one of {worker_count} planning processes died; if memory ran out, use fewer workers"
        ) from error
    finally:
        executor.shutdown(kill_workers=True)


def plan_sweep(
    submission: Submission,
    indices: Sequence[int],
    with_distance: bool,
    worker_count: int | None,
    show_progress: bool,
) -> Results:
    """Return the plans of the configurations at `indices`. See `Sweep.plan`."""
    worker_count = min(worker_count or loky.cpu_count(), len(indices))
    with tempfile.TemporaryDirectory(prefix="qpunet-plans-") as cache_directory:
        tasks: list[_Task] = []
        for index in indices:
            configuration = submission.configurations[index]
            text = submission.get_circuit_text(configuration)
            tasks.append((index, configuration, text, Path(cache_directory), with_distance))
        with contextlib.closing(_run_tasks(tasks, worker_count)) as results:
            plans = list(track_items(results, len(tasks), "Planning", is_enabled=show_progress))
    plans.sort(key=lambda result: result["index"])
    return Results(build_sweep_results(None, submission.name, submission.swept_keys, plans))
