"""The route that returns the files with which a stored sweep can be submitted again."""

import asyncio
import io
import zipfile

import msgspec
from fastapi import APIRouter, Request, Response

from qpunet.control.ledger.model import ConfigurationKey
from qpunet.host.server.context import AgentDependency, CurrentUser, require_user
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.submissions import upgrade_spec
from qpunet.host.server.sweep_routes import SweepDependency
from qpunet.spec.sweep_export import SweepExport

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


@router.get(
    "/{sweep_id}/files",
    response_class=Response,
    responses={200: {"content": {"application/zip": {}}}},
)
async def get_sweep_files(
    request: Request, agent: AgentDependency, user: CurrentUser, sweep: SweepDependency
) -> Response:
    """Return a ZIP archive of `sweep.toml` and the circuit, plan and partition files it names."""
    export, content = SweepExport(sweep.name, sweep.swept_keys), io.BytesIO()
    async with request.app.state.replay_slots.hold_slot(user.name):
        async for index in iterate_cooperatively(range(sweep.configuration_count)):
            spec = upgrade_spec(agent.host.state.get_spec(ConfigurationKey(sweep.sweep_id, index)))
            export.add_configuration(msgspec.json.decode(spec.configuration_json))
        archive = zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED, compresslevel=1)
        for path, text in (await asyncio.to_thread(export.format_files)).items():
            await asyncio.to_thread(archive.writestr, path, text)
        for path, digest in export.blob_digests.items():
            await asyncio.to_thread(archive.writestr, path, await agent.host.get_blob(digest))
        archive.close()
    headers = {"Content-Disposition": f'attachment; filename="{sweep.sweep_id}.zip"'}
    return Response(content.getbuffer(), headers=headers, media_type="application/zip")
