"""Routes that compare, convert, merge and fit results."""

import asyncio
import io
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from typing import Annotated, Literal

import zstandard
from fastapi import APIRouter, Depends, Query, Request, Response

from qpunet.control.ledger.model import StoredSweep
from qpunet.host.server.bodies import read_part, reserve_memory
from qpunet.host.server.context import (
    AgentDependency,
    CurrentUser,
    TasksDependency,
    ViewsDependency,
    require_user,
)
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.sweep_routes import SweepDependency, get_sweep
from qpunet.host.subprocess_tasks import AnalysisTask, ReplyBody
from qpunet.spec.aliases import Document
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT
from qpunet.support.errors import InvalidInputError, QpunetError

router = APIRouter(prefix="/v1", tags=["analysis"], dependencies=[require_user])

_MIN_EXPANSION = 3
"""An analysis needs at least this many bytes of memory for each byte of its documents."""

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

    request: Request
    agent: AgentDependency
    views: ViewsDependency
    tasks: TasksDependency
    user: CurrentUser

    async def _compress_documents(self, documents: Sequence[AsyncIterator[bytes]]) -> list[bytes]:
        """Return them compressed. Stop as soon as the subprocess could not hold them."""
        limit_bytes, size_bytes = self.agent.runtime.executor.info.memory_bytes, 0
        results = []
        async for pieces in iterate_cooperatively(documents):
            frames, has_more = io.BytesIO(), True
            while has_more:
                part, has_more = await read_part(pieces)
                if (size_bytes := size_bytes + len(part)) * _MIN_EXPANSION > limit_bytes:
                    raise QpunetError(
                        f"it needs more than the memory limit of {limit_bytes / 2**20:,.0f} MiB"
                    )
                frame = await asyncio.to_thread(zstandard.compress, part, 1)
                await reserve_memory(self.request, frames.write(frame))
            results.append(frames.getvalue())
        return results

    async def build_response(
        self,
        sweeps: Sequence[StoredSweep],
        output: str,
        *,
        is_merged: bool = False,
        **fit_options: str | int | list[str] | None,
    ) -> Response:
        is_detailed = output in ("json", "html")
        async with self.request.app.state.analysis_slots.hold_slot(self.user.name):
            results = await self.views.read_results([x.sweep_id for x in sweeps], is_detailed)
            documents = await self._compress_documents(results)
            task = AnalysisTask(documents, output, is_merged, fit_options)
            analysis = await self.tasks.run_in_subprocess(task, ReplyBody)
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
