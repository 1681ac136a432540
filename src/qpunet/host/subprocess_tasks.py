"""The subprocess tasks that only a host has, and their results."""

import msgspec

from qpunet.control.ledger.entries import SubmitSweep


class ParseTask(msgspec.Struct, frozen=True, tag=True):
    """Validates the JSON `body` that the user `owner` has submitted."""

    body: bytes
    owner: str


class ParsedSubmission(msgspec.Struct, frozen=True, tag=True):
    """The result of a `ParseTask` or a `RebuildTask`: the entry, and its new blobs."""

    entry: SubmitSweep
    blobs: list[memoryview]
    """They refer to the subprocess's reply, since a copy would hold the event loop."""


class RebuildTask(msgspec.Struct, frozen=True, tag=True):
    """Brings the stored configurations of `entry` into this release's form."""

    entry: SubmitSweep


class ComparisonTask(msgspec.Struct, frozen=True, tag=True):
    """Finds out whether `entry` repeats `stored_entry`, which an earlier release may have made."""

    stored_entry: SubmitSweep
    entry: SubmitSweep


class Comparison(msgspec.Struct, frozen=True, tag=True):
    """The result of a `ComparisonTask`."""

    is_equal: bool


class ArchiveTask(msgspec.Struct, frozen=True, tag=True):
    """Builds the ZIP archive of a stored `entry` and its compressed `blobs`, by digest."""

    entry: SubmitSweep
    blobs: dict[str, bytes]


class ResultsTask(msgspec.Struct, frozen=True, tag=True):
    """Encodes each `ResultSource` of `sources`. They are JSON, since sums may exceed 64 bits."""

    sources: list[bytes]
    is_detailed: bool


class EncodedResults(msgspec.Struct, frozen=True, tag=True):
    """The result of a `ResultsTask`: the compressed JSON of each result."""

    results: list[bytes]


class AnalysisTask(msgspec.Struct, frozen=True, tag=True):
    """Analyzes compressed results documents. The fields are the arguments of `build_reply`."""

    documents: list[bytes]
    output: str
    is_merged: bool
    fit_options: dict[str, str | int | list[str] | None]


class ReplyBody(msgspec.Struct, frozen=True, tag=True):
    """The result of an `AnalysisTask` or an `ArchiveTask`."""

    content: memoryview


class DecoderChoiceTask(msgspec.Struct, frozen=True, tag=True):
    """Finds the decoder that `auto` selects for a circuit on hardware without heralds."""

    circuit_text: bytes


class DecoderChoice(msgspec.Struct, frozen=True, tag=True):
    """The result of a `DecoderChoiceTask`."""

    name: str
