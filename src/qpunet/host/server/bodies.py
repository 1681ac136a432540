"""Reading and writing the bodies of requests and replies.

FastAPI reads a declared body before it checks the token, and without a size limit. Routes
therefore call `read_body`, and declare the schema with `describe_body`.
"""

import asyncio
import contextlib
import io
import os
from collections.abc import AsyncGenerator, AsyncIterator, Mapping
from functools import partial
from typing import Any, BinaryIO

import msgspec
from fastapi import HTTPException, Request, Response, status
from fastapi.responses import StreamingResponse
from pydantic import BaseModel
from starlette.types import Receive, Scope, Send

from qpunet.support.errors import QpunetError

SCHEMA_REFERENCE = "#/components/schemas/{model}"
_CHUNK_TIMEOUT_S = 30
"""A stalled upload would hold one of its user's slots."""

_FILE_CHUNK_BYTES = 1 << 19
_PART_BYTES = 1 << 20


class JsonResponse(Response):
    """Encodes with msgspec, which embeds `msgspec.Raw` values as they are."""

    media_type = "application/json"

    def render(self, content: object) -> bytes:
        return msgspec.json.encode(content)


async def read_part(pieces: AsyncIterator[bytes]) -> tuple[bytes, bool]:
    """Return the next `_PART_BYTES` or more of `pieces`, and whether others may follow."""
    part, size_bytes = [], 0
    async for piece in pieces:
        part.append(piece)
        if (size_bytes := size_bytes + len(piece)) >= _PART_BYTES:
            break
    return b"".join(part), size_bytes >= _PART_BYTES


class _JsonStreamResponse(Response):
    """Sends `first_part` and then `pieces`, chunked. After an error, it drops the connection."""

    media_type = "application/json"

    def __init__(self, first_part: bytes, pieces: AsyncGenerator[bytes, None]) -> None:
        self.status_code, self.background = status.HTTP_200_OK, None
        self.init_headers()
        self._part, self._pieces = first_part, pieces

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        transport, has_more = scope["state"]["connection"].transport, True
        start = {"status": self.status_code, "headers": self.raw_headers}
        async with contextlib.aclosing(self._pieces):
            await send({"type": "http.response.start", **start})
            with contextlib.suppress(QpunetError):  # The client's retry gets the error's status.
                while not transport.is_closing():
                    message = {"body": self._part, "more_body": has_more}
                    await send({"type": "http.response.body", **message})
                    if not has_more:
                        return
                    self._part, has_more = await read_part(self._pieces)
        await abort_reply(transport)


async def abort_reply(transport: asyncio.Transport) -> None:
    """Show the client that a reply is incomplete, and let uvicorn see the closed connection."""
    transport.abort()
    await asyncio.sleep(0)


async def stream_json(pieces: AsyncGenerator[bytes, None]) -> Response:
    """Return a reply that holds only a part of a long document at a time.

    Each of `pieces` must end with a whole token, since heartbeats insert spaces between them.
    """
    part, has_more = await read_part(pieces)
    if has_more:
        return _JsonStreamResponse(part, pieces)
    return Response(part, media_type=JsonResponse.media_type)


async def encode_document(
    fields: Mapping[str, object], list_key: str, elements: AsyncIterator[bytes]
) -> AsyncGenerator[bytes, None]:
    """Yield the JSON object of `fields` and of a list of encoded `elements` under `list_key`."""
    yield msgspec.json.encode({**fields, list_key: []}).removesuffix(b"]}")
    separator = b""
    async for element in elements:
        yield separator
        yield element
        separator = b","
    yield b"]}"


class OpenFileResponse(StreamingResponse):
    """Streams an open file, and closes it however the request ends."""

    media_type = "application/octet-stream"

    def __init__(self, file: BinaryIO, headers: dict[str, str]) -> None:
        headers = headers | {"Content-Length": str(os.fstat(file.fileno()).st_size)}
        super().__init__(iter(partial(file.read, _FILE_CHUNK_BYTES), b""), headers=headers)
        self._file = file

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await super().__call__(scope, receive, send)
        finally:  # Closing an unlinked file frees its blocks, which is slow.
            await asyncio.to_thread(self._file.close)


def describe_body(model: type[BaseModel], *, is_required: bool = True) -> dict[str, Any]:
    """Return the `openapi_extra` of a route whose body is `model`."""
    schema = {"$ref": SCHEMA_REFERENCE.format(model=model.__name__)}
    content = {"application/json": {"schema": schema}}
    return {"requestBody": {"required": is_required, "content": content}}


def parse_content_length(headers: Mapping[str, str]) -> int:
    """Return the declared size of a body, or 0. `int` counts leading zeros towards its limit."""
    return int(headers.get("content-length", "").strip().lstrip("0") or 0)


async def reserve_memory(request: Request, size_bytes: int, max_bytes: int | None = None) -> None:
    """Count `size_bytes` more as held until the reply starts. See `OpenRequest.reserve_memory`."""
    await request.state.open_request.reserve_memory(size_bytes, max_bytes)


async def read_body(request: Request, max_size: int) -> bytes:
    """Return the request's body, or refuse it as soon as it exceeds `max_size` bytes."""
    too_large = HTTPException(
        status.HTTP_413_CONTENT_TOO_LARGE, f"the body exceeds the limit of {max_size:,} bytes"
    )
    if (declared_size := parse_content_length(request.headers)) > max_size:
        raise too_large
    body = io.BytesIO()
    try:
        async with asyncio.timeout(_CHUNK_TIMEOUT_S) as timeout:
            async for chunk in request.stream():
                if body.tell() + len(chunk) > max_size:
                    raise too_large
                timeout.reschedule(None)
                await reserve_memory(request, body.write(chunk), declared_size or max_size)
                timeout.reschedule(asyncio.get_running_loop().time() + _CHUNK_TIMEOUT_S)
    except TimeoutError:
        detail = f"no part of the body arrived for {_CHUNK_TIMEOUT_S} s"
        raise HTTPException(status.HTTP_408_REQUEST_TIMEOUT, detail) from None
    return body.getvalue()  # Without a copy.
