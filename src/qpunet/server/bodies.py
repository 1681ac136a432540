"""Reading and writing JSON bodies.

FastAPI reads a declared body before it checks the token, and without a size limit. Routes
therefore call `read_body`, and declare the schema with `describe_body`.
"""

import asyncio
from typing import Any, TypeVar

import msgspec
from fastapi import HTTPException, Request, Response, status
from pydantic import BaseModel, ValidationError

from qpunet.errors import InvalidInputError
from qpunet.spec.validation import describe_validation_error

SCHEMA_REFERENCE = "#/components/schemas/{model}"

_Model = TypeVar("_Model", bound=BaseModel)


class JsonResponse(Response):
    """Encodes with msgspec, which embeds `msgspec.Raw` values as they are."""

    media_type = "application/json"

    def render(self, content: object) -> bytes:
        return msgspec.json.encode(content)


def describe_body(model: type[BaseModel]) -> dict[str, Any]:
    """Return the `openapi_extra` of a route whose body is `model`."""
    schema = {"$ref": SCHEMA_REFERENCE.format(model=model.__name__)}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}


async def read_body(request: Request, model: type[_Model], max_size: int) -> _Model:
    """Return the request's JSON body as `model`. At most `max_size` bytes are read."""
    too_large = HTTPException(
        status.HTTP_413_CONTENT_TOO_LARGE, f"the body exceeds the limit of {max_size:,} bytes"
    )
    if int(request.headers.get("content-length", 0)) > max_size:
        raise too_large
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > max_size:
            raise too_large
    try:
        return await asyncio.to_thread(model.model_validate_json, body)
    except ValidationError as error:
        raise InvalidInputError(describe_validation_error(error)) from error
