"""Routes that compare, convert, merge and fit results."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Literal

import msgspec
from fastapi import APIRouter, Depends, Query, Response

from qpunet.control.ledger.model import StoredSweep
from qpunet.host.server.context import AgentDependency, ViewsDependency, require_user
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.sweep_routes import SweepDependency, get_sweep
from qpunet.host.subprocess_tasks import Analysis, AnalysisTask
from qpunet.spec.aliases import Document
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT
from qpunet.support.errors import InvalidInputError, RefusalError

router = APIRouter(prefix="/v1", tags=["analysis"], dependencies=[require_user])

_subprocess_slots = asyncio.Semaphore(8)

_FileFormat = Annotated[Literal["json", "csv", "html"], Query(alias="format")]
_MEDIA_TYPES = {"json": "application/json", "csv": "text/csv", "html": "text/html"}
_FILE_RESPONSE: Document = {"content": {media_type: {} for media_type in _MEDIA_TYPES.values()}}


async def _get_sweeps(
    agent: AgentDependency, sweep_ids: Annotated[list[str], Query(alias="sweep", min_length=1)]
) -> list[StoredSweep]:
    sweeps = [await get_sweep(agent, sweep_id) for sweep_id in dict.fromkeys(sweep_ids)]
    if (count := sum(sweep.configuration_count for sweep in sweeps)) > MAX_CONFIGURATION_COUNT:
        raise InvalidInputError(
            f"the sweeps have {count:,} configurations, but the limit is "
            f"{MAX_CONFIGURATION_COUNT:,}; `qpunet merge` and `qpunet fit` have no limit"
        )
    return sweeps


_Sweeps = Annotated[list[StoredSweep], Depends(_get_sweeps)]


@dataclass
class _Analyzer:
    """An analysis may take seconds, so it runs in a subprocess."""

    agent: AgentDependency
    views: ViewsDependency

    async def build_response(
        self,
        sweeps: Sequence[StoredSweep],
        output: str,
        *,
        is_merged: bool = False,
        **fit_options: str | int | list[str] | None,
    ) -> Response:
        is_detailed = output in ("json", "html")
        async with _subprocess_slots:
            results = await self.views.list_results([x.sweep_id for x in sweeps], is_detailed)
            documents = [msgspec.json.encode(x) async for x in iterate_cooperatively(results)]
            task = AnalysisTask(documents, output, is_merged, fit_options)
            try:
                analysis = await self.agent.subprocesses.run(task, Analysis)
            except RefusalError as error:
                raise InvalidInputError(str(error)) from error
        return Response(analysis.content, media_type=_MEDIA_TYPES.get(output, _MEDIA_TYPES["json"]))


_AnalyzerDependency = Annotated[_Analyzer, Depends()]


@router.get("/sweeps/{sweep_id}/comparison", response_model=dict[str, object])
async def get_comparison(analyzer: _AnalyzerDependency, sweep: SweepDependency) -> Response:
    """Return `results` without details, their `comparison` and their `fits`."""
    return await analyzer.build_response([sweep], "comparison")


@router.get("/sweeps/{sweep_id}/download", response_class=Response, responses={200: _FILE_RESPONSE})
async def download_results(
    analyzer: _AnalyzerDependency, sweep: SweepDependency, file_format: _FileFormat = "json"
) -> Response:
    """Return the sweep's results.json, results.csv or report.html."""
    return await analyzer.build_response([sweep], file_format)


@router.get("/merge", response_class=Response, responses={200: _FILE_RESPONSE})
async def merge_sweeps(
    analyzer: _AnalyzerDependency, sweeps: _Sweeps, file_format: _FileFormat = "json"
) -> Response:
    """Return the merged results of each `sweep`. Seeds pool, and no shot counts twice."""
    return await analyzer.build_response(sweeps, file_format, is_merged=True)


@router.get("/fit", response_model=dict[str, object])
async def fit_sweeps(
    analyzer: _AnalyzerDependency,
    sweeps: _Sweeps,
    x_key: str = "",
    min_distance: Annotated[int, Query(ge=2, le=100_000)] = 2,
    vary: Annotated[tuple[str, ...], Query(max_length=64)] = (),
) -> Response:
    """Return the thresholds and error-suppression factors of the merged results of each `sweep`."""
    return await analyzer.build_response(
        sweeps,
        "fit",
        is_merged=True,
        x_key=x_key or None,
        min_distance=min_distance,
        vary=list(vary),
    )
