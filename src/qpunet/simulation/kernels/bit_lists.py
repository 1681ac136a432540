"""Lists the indices of the set bits of an array of words."""

import numpy as np

from qpunet.simulation.kernels.intrinsics import Pointer
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.kernels.lanes import (
    can_compress_bytes,
    compress_lanes,
    count_set_bits,
    create_shuffle,
    unpack_word,
)
from qpunet.simulation.kernels.simd import (
    SHORT_LANES,
    convert,
    count_trailing_zeros,
    get_lane_indices,
    store,
)

_SCALAR_STEP = 8
_get_short_lanes = create_shuffle(lambda _: range(SHORT_LANES))


@int64_kernel
def list_word_bits(words: Pointer, start: int, word_count: int, indices: Pointer) -> None:
    """Write the ascending int32 `indices` of the set bits of `word_count` uint64 from `start`.

    It writes whole steps, which keeps branches predictable. The next word overwrites the surplus,
    and up to `SHORT_LANES` elements after the last index are lost.
    """
    stop, lanes = 0, get_lane_indices(np.int8)
    for word in range(word_count):
        bits, position = words[start + word], stop
        stop += count_set_bits(bits)
        if can_compress_bytes() and stop - position <= SHORT_LANES:
            listed = compress_lanes(lanes, unpack_word(bits), lanes)
            store(
                indices, position, convert(_get_short_lanes(listed, listed), np.int32) + 64 * word
            )
            continue
        while True:
            for _ in range(_SCALAR_STEP):
                indices[position] = 64 * word + count_trailing_zeros(bits)
                bits &= bits - np.uint64(1)
                position += 1
            if position >= stop:
                break
