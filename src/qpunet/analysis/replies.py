"""Builds the bodies of the HTTP API's analysis routes. A subprocess calls it."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import zstandard

from qpunet.analysis.overview import build_overview
from qpunet.analysis.results import Results


def build_reply(
    documents: Sequence[bytes], output: str, *, is_merged: bool, fit_options: Mapping[str, Any]
) -> bytes:
    """Return the "comparison", "fit", "json", "csv" or "html" of compressed results documents."""
    decompressor = zstandard.ZstdDecompressor()
    texts = (decompressor.stream_reader(x, read_across_frames=True).readall() for x in documents)
    results, *others = (Results(msgspec.json.decode(text)) for text in texts)
    if is_merged:
        results = results.merge(*others)
    if output == "comparison":
        return msgspec.json.encode(build_overview(results))
    if output == "fit":
        return msgspec.json.encode(results.fit(**fit_options))
    formatters = {"json": results.to_json, "csv": results.to_csv, "html": results.to_html}
    return formatters[output]().encode()
