"""The route that returns the files with which a stored sweep can be submitted again."""

import zstandard
from fastapi import APIRouter, Request, Response

from qpunet.host.server.bodies import reserve_memory
from qpunet.host.server.context import AgentDependency, CurrentUser, TasksDependency, require_user
from qpunet.host.server.request_tasks import MAX_INLINE_BYTES
from qpunet.host.server.stored_entries import count_json_bytes, read_stored_entry
from qpunet.host.server.submissions import build_archive
from qpunet.host.server.sweep_routes import SweepDependency
from qpunet.host.subprocess_tasks import ArchiveTask, ReplyBody

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


def _is_small(task: ArchiveTask) -> bool:
    """Decompress no more of the blobs than a small task may have."""
    remaining_bytes = MAX_INLINE_BYTES - count_json_bytes(task.entry)
    for blob in task.blobs.values():
        if remaining_bytes > 0:
            reader = zstandard.ZstdDecompressor().stream_reader(blob, read_across_frames=True)
            remaining_bytes -= len(reader.read(remaining_bytes))
    return remaining_bytes > 0


@router.get(
    "/{sweep_id}/files",
    response_class=Response,
    responses={200: {"content": {"application/zip": {}}}},
)
async def get_sweep_files(
    request: Request,
    agent: AgentDependency,
    tasks: TasksDependency,
    user: CurrentUser,
    sweep: SweepDependency,
) -> Response:
    """Return a ZIP archive of `sweep.toml` and the circuit, plan and partition files it names."""
    async with request.app.state.replay_slots.hold_slot(user.name):
        entry, blobs = await read_stored_entry(agent.host.state, sweep), {}
        for digest in entry.blob_digests:
            blobs[digest] = await agent.host.get_blob(digest, is_compressed=True)
            await reserve_memory(request, len(blobs[digest]))
        task = ArchiveTask(entry, blobs)
        archive = (
            build_archive(task)
            if _is_small(task)
            else await tasks.run_in_subprocess(task, ReplyBody)
        )
    headers = {"Content-Disposition": f'attachment; filename="{sweep.sweep_id}.zip"'}
    return Response(archive.content, headers=headers, media_type="application/zip")
