"""Raw shots, and Stim's file formats for them."""

import os
import shutil
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import BinaryIO, Self

import httpx
import numpy as np
import numpy.typing as npt
import stim

from qpunet.support.errors import InvalidInputError
from qpunet.support.processes.linux import create_memory_file

_PTB64_GROUP_SHOTS = 64


@dataclass(frozen=True)
class SampleBatch:
    """Shots in Stim's `b8` layout.

    Attributes:
        packed: uint8[shots, ceil(bit_count / 8)]. Bit i of a shot is bit i % 8 of byte i // 8.
    """

    packed: npt.NDArray[np.uint8]
    bit_count: int

    @classmethod
    def from_response(cls, response: httpx.Response) -> Self:
        """Return the shots in a reply of the samples route."""
        bit_count = int(response.headers["Qpunet-Bit-Count"])
        shape = int(response.headers["Qpunet-Shot-Count"]), (bit_count + 7) // 8
        return cls(np.frombuffer(response.content, np.uint8).reshape(shape), bit_count)

    def unpack_bits(self) -> npt.NDArray[np.bool_]:
        """Return the shots as bool[shots, bit_count]."""
        bits = np.unpackbits(self.packed, axis=1, count=self.bit_count, bitorder="little")
        return bits.view(np.bool_)


def _align_batches(batches: Iterable[SampleBatch]) -> Iterator[SampleBatch]:
    """Regroup `batches` into whole groups of the `ptb64` format."""
    remainder: list[npt.NDArray[np.uint8]] = []
    for batch in batches:
        packed = np.concatenate([*remainder, batch.packed])
        aligned_count = len(packed) - len(packed) % _PTB64_GROUP_SHOTS
        remainder = [packed[aligned_count:]]
        yield SampleBatch(packed[:aligned_count], batch.bit_count)
    if any(map(len, remainder)):
        raise InvalidInputError(
            f"the format ptb64 needs a multiple of {_PTB64_GROUP_SHOTS} shots, but "
            f"{len(remainder[0])} are left over"
        )


def write_samples(
    file: BinaryIO, batches: Iterable[SampleBatch], kind: str, sample_format: str
) -> None:
    """Append `batches` of `kind` (detectors, observables or measurements) in a format of Stim's."""
    for batch in _align_batches(batches) if sample_format == "ptb64" else batches:
        # Stim writes only to a path, and ignores write errors. Only a limit on the size of files or
        # on memory stops a write to this one, and then makes the next write raise the error.
        with open(create_memory_file("samples"), "r+b") as converted:
            stim.write_shot_data_file(
                data=batch.packed,
                path=f"/proc/self/fd/{converted.fileno()}",
                format=sample_format,
                **{f"num_{kind}": batch.bit_count},
            )
            size = os.fstat(converted.fileno()).st_size
            os.pwrite(converted.fileno(), b"\0", size)
            converted.truncate(size)
            shutil.copyfileobj(converted, file)
