"""The subprocess tasks that only a host has, and their results."""

import msgspec

from qpunet.control.ledger.entries import SubmitSweep


class ParseTask(msgspec.Struct, frozen=True, tag=True):
    """Validates the JSON `body` that the user `owner` has submitted."""

    body: bytes
    owner: str


class ParsedSubmission(msgspec.Struct, frozen=True, tag=True):
    """The result of a `ParseTask`: the entry, and the blobs that it refers to."""

    entry: SubmitSweep
    blobs: list[bytes]


class AnalysisTask(msgspec.Struct, frozen=True, tag=True):
    """Analyzes encoded results documents. The fields are the arguments of `build_reply`."""

    documents: list[bytes]
    output: str
    is_merged: bool
    fit_options: dict[str, str | int | list[str] | None]


class Analysis(msgspec.Struct, frozen=True, tag=True):
    """The result of an `AnalysisTask`: the body of an HTTP reply."""

    content: memoryview


class DecoderChoiceTask(msgspec.Struct, frozen=True, tag=True):
    """Finds the decoder that `auto` selects for a circuit on hardware without heralds."""

    circuit_text: bytes


class DecoderChoice(msgspec.Struct, frozen=True, tag=True):
    """The result of a `DecoderChoiceTask`."""

    name: str
