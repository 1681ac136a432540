"""Reading and writing the bodies of requests and replies.

FastAPI reads a declared body before it checks the token, and without a size limit. Routes
therefore call `read_body`, and declare the schema with `describe_body`.
"""

import asyncio
import os
from collections.abc import Mapping
from functools import partial
from typing import Any, BinaryIO

import msgspec
from fastapi import HTTPException, Request, Response, status
from fastapi.responses import StreamingResponse
from pydantic import BaseModel
from starlette.types import Receive, Scope, Send

SCHEMA_REFERENCE = "#/components/schemas/{model}"
_CHUNK_TIMEOUT_S = 30
"""A stalled upload would hold one of its user's slots."""

_FILE_CHUNK_BYTES = 1 << 19


class JsonResponse(Response):
    """Encodes with msgspec, which embeds `msgspec.Raw` values as they are."""

    media_type = "application/json"

    def render(self, content: object) -> bytes:
        return msgspec.json.encode(content)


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


async def read_body(request: Request, max_size: int) -> bytes:
    """Return the request's body, or refuse it as soon as it exceeds `max_size` bytes."""
    too_large = HTTPException(
        status.HTTP_413_CONTENT_TOO_LARGE, f"the body exceeds the limit of {max_size:,} bytes"
    )
    if parse_content_length(request.headers) > max_size:
        raise too_large
    body = bytearray()
    try:
        async with asyncio.timeout(_CHUNK_TIMEOUT_S) as timeout:
            async for chunk in request.stream():
                timeout.reschedule(asyncio.get_running_loop().time() + _CHUNK_TIMEOUT_S)
                body += chunk
                if len(body) > max_size:
                    raise too_large
    except TimeoutError:
        detail = f"no part of the body arrived for {_CHUNK_TIMEOUT_S} s"
        raise HTTPException(status.HTTP_408_REQUEST_TIMEOUT, detail) from None
    return bytes(body)
