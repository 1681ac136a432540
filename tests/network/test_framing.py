import random
import struct

import pytest

from qpunet.support.network.framing import FrameReader

HEADER = struct.Struct("<HI")


@pytest.mark.parametrize("max_read_size", [1, 7, 100, 10_000])
def test_frames_are_equal_wherever_the_stream_is_split(max_read_size):
    generator = random.Random(max_read_size)
    sizes = generator.choices([0, 1, 5, 6, 300], k=200)
    expected = [((index, size), generator.randbytes(size)) for index, size in enumerate(sizes)]
    stream = memoryview(b"".join(HEADER.pack(*fields) + payload for fields, payload in expected))
    reader, frames = FrameReader(HEADER, 1, 300), []
    while stream:
        size = generator.randint(1, max_read_size)
        frames += [(fields, bytes(data)) for fields, data in reader.split_frames(stream[:size])]
        stream = stream[size:]
    assert frames == expected


def test_an_oversized_payload_is_refused_before_it_is_allocated():
    reader = FrameReader(HEADER, 1, 300, allocate=pytest.fail)
    with pytest.raises(ConnectionError, match="payload size 301 exceeds 300"):
        list(reader.split_frames(memoryview(HEADER.pack(0, 301))))
