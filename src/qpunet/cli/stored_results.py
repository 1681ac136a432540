"""Writes results to an output directory without losing counts of which it has the only copy."""

from __future__ import annotations

import functools
import hashlib
import json
from collections.abc import Hashable, Iterable, Iterator
from pathlib import Path
from typing import Any

import qpunet
from qpunet.analysis.output_files import open_output_file
from qpunet.cli.output import print_message
from qpunet.spec.aliases import Document
from qpunet.support.errors import InvalidInputError, QpunetError, UnavailableError

_FILE_NAME = "results.json"


def _get_counts(result: Document) -> tuple[int, int]:
    return result["committed_shots"], (result.get("estimate") or {}).get("run_count") or 0


def _has_counts_of(result: Document, former: Document) -> bool:
    """A new cluster can give the same sweep ID to a run with another decoder or other counts."""
    keys = ["decoder_version"]
    if result["committed_shots"] == former["committed_shots"]:
        keys += ["outcome_digest", "errors"]
    return all(result.get(key) == former.get(key) for key in keys) and all(
        new >= old for new, old in zip(_get_counts(result), _get_counts(former), strict=True)
    )


def _iterate_runs(results: Iterable[Document]) -> Iterator[tuple[Hashable, Document]]:
    """Yield each unpooled run, after a value that is equal for runs that repeat the same shots."""
    from qpunet.analysis.rows import build_row

    for result in results:
        experiment = build_row(result).identity.experiment
        for run in result.get("pooled_from", [result]):
            yield (experiment, run["parameters"]["seed"], run["parameters"].get("batch_size")), run


def _list_only_copies(client: qpunet.Client, former: qpunet.Results) -> list[int]:
    """Return the indices of `former` with counts that the cluster lacks, as after a deletion."""

    @functools.cache
    def get_configurations(sweep_id: str | None) -> list[Document]:
        try:
            return client.get_results(sweep_id or "", is_detailed=False).configurations
        except UnavailableError:
            raise
        except QpunetError:  # It is deleted, or another cluster's.
            return []

    indices = []
    for index, result in enumerate(former.configurations):
        source = result.get("source") or {"sweep_id": former.sweep_id, "index": index}
        stored = get_configurations(source["sweep_id"])[source["index"] :][:1]
        if any(_get_counts(result)) and not (stored and _has_counts_of(stored[0], result)):
            indices.append(index)
    return indices


def restore_only_copies(
    client: qpunet.Client, results: qpunet.Results, former: qpunet.Results
) -> qpunet.Results:
    """Return `results` with those configurations of `former`, of the same sweep, that it lacks."""
    from qpunet.spec.results import build_sweep_results

    configurations: list[Any] = results.configurations
    indices = [i for i in _list_only_copies(client, former) if not configurations[i]["disputed"]]
    if not indices:
        return results
    for index in indices:
        configurations[index] = former.configurations[index]
    print_message(f"The cluster lacks the counts of {len(indices):,} configurations, so they stay")
    state = build_sweep_results(None, "", (), configurations)["state"]
    return qpunet.Results({**results, "state": state, "configurations": configurations})


def save_only_copies(
    directory: Path, results: qpunet.Results, client: qpunet.Client | None = None
) -> None:
    """Copy `directory`'s `results.json` if it has counts that `results` and the cluster lack."""
    if (directory / _FILE_NAME).is_file() and _has_only_copies(directory, results, client):
        copy_path = _copy_file(directory / _FILE_NAME)
        print_message(f"The former {_FILE_NAME} has other counts, and is kept as {copy_path}")


def save_other_solutions(directory: Path, solutions: qpunet.Solutions) -> None:
    """Copy `directory`'s `solutions.json` if it differs from `solutions`."""
    path = directory / "solutions.json"
    if path.is_file() and path.read_bytes().strip() != json.dumps(solutions).encode():
        print_message(f"The former {path.name} differs, and is kept as {_copy_file(path)}")


def _copy_file(path: Path) -> Path:
    """Return the path of a new copy, whose name has a digest of the content."""
    content = path.read_bytes()
    copy_path = path.with_stem(f"{path.stem}-{hashlib.sha256(content).hexdigest()[:8]}")
    with open_output_file(copy_path) as file:
        file.write(content)
    return copy_path


def _has_only_copies(
    directory: Path, results: qpunet.Results, client: qpunet.Client | None
) -> bool:
    try:
        former = qpunet.Results.from_file(directory)
    except InvalidInputError:  # A later release may have written it.
        return True
    others = former.configurations
    if client and not (others := [others[index] for index in _list_only_copies(client, former)]):
        return False
    runs: dict[Hashable, list[Document]] = {}
    for key, run in _iterate_runs(results.configurations):
        runs.setdefault(key, []).append(run)
    return any(
        any(_get_counts(run)) and not any(_has_counts_of(x, run) for x in runs.get(key, ()))
        for key, run in _iterate_runs(others)
    )
