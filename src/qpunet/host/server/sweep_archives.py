"""The route that returns the files with which a stored sweep can be submitted again."""

from fastapi import APIRouter, Request, Response

from qpunet.host.server.bodies import reserve_memory
from qpunet.host.server.context import AgentDependency, CurrentUser, TasksDependency, require_user
from qpunet.host.server.stored_entries import read_stored_entry
from qpunet.host.server.sweep_routes import SweepDependency
from qpunet.host.subprocess_tasks import ArchiveTask, ReplyBody

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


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
        archive = await tasks.run_in_subprocess(ArchiveTask(entry, blobs), ReplyBody)
    headers = {"Content-Disposition": f'attachment; filename="{sweep.sweep_id}.zip"'}
    return Response(archive.content, headers=headers, media_type="application/zip")
