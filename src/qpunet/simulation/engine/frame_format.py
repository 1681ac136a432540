"""The QPU program: what a QPU node executes for every tile of a batch.

A row holds one bit for each of a tile's shots: the X or the Z part of one qubit's Pauli frame, or a
measurement's flip. A Clifford gate is a few XORs of rows, and a single-qubit gate often only
renames them.

Gates are linear, so a QPU tracks its frames as the XOR of two parts. Phase 0 takes the local part,
which has all noise, through the whole circuit, and writes it to the records and the outgoing
messages. Later phases take the received corrections through the circuit, and add their part. A
phase starts when the corrections that it reads have arrived. The messages that it completes are
sent when it ends.
"""

import numpy as np

INSTRUCTION = np.dtype(
    [("opcode", "u2"), ("count", "u2")]
    + [(name, "u4") for name in ("target", "source", "argument")]
)
"""`target` and `source` are rows of the workspace unless the opcode says otherwise."""

XOR = 0
"""target = source ^ row `argument`."""
NOISE = 1
"""Apply the remaining events of the first `count` sites of block `argument`. Each site of the block
has `target` flips, from the program's `flips[source]` on. The link program's sparse sites form the
first blocks."""
COPY = 2
"""target = source."""
ZERO = 3
"""target = 0."""
RANDOM = 4
"""target = the next bits of the program's stream `argument`: a stabilizer, applied with probability
1/2. Stream 0 is the QPU's own. The two QPUs of a pair draw its stabilizers from a common stream."""
XOR_SUBSET = 5
"""target = source ^ (row `argument` & the next bits of stream 0)."""
BERNOULLI = 6
"""target = bits from stream 0, each set with probability `count / 2**DENSITY_BITS`."""
RECEIVE = 7
"""target = row `source` of port `argument`. Port 0 holds the link program's packed sites. The
incoming messages follow it, and then the outgoing ones."""
SEND = 8
"""Row `target` of port `argument` = source."""
RECORD = 9
"""Row `target` of the records = source."""
CORRECT_SEND, CORRECT_RECORD = 10, 11
"""Like `SEND` and `RECORD`, but XOR source into the row."""

BLOCK_WORDS = 8
"""Records are uint64 of shape (block_count, row_count, BLOCK_WORDS): a row of a block is one cache
line, and a decoder's slice of the shots is contiguous."""
BLOCK_SHOTS = 64 * BLOCK_WORDS

DENSITY_BITS = 8

NOISE_BLOCK = np.dtype([("stream", "i4"), ("channel", "i4"), ("site_count", "i4")])
"""Sites with one channel that are drawn from one stream. QPUs that share a site share its block."""

MAX_BLOCK_SITES = 1 << 12
"""Keeps the gaps between a block's events within the integers that float32 represents."""

OUTCOME_BITS = 4
OUTCOME_COUNT = 1 << OUTCOME_BITS
HERALD_BIT = 4
"""Added to the Pauli of an outcome that flips a herald's record."""
THRESHOLD_SCALE = 1 << 30
"""A channel's thresholds are its cumulative outcome probabilities, given that it occurs, times
this."""

EVENT_SITE_SHIFT = 16
"""An event is a uint32: `site in block << EVENT_SITE_SHIFT | shot in tile << OUTCOME_BITS |
outcome`. A block's events ascend by site, and end with one beyond its last site."""

FLIP_ROW_SHIFT = 9
FLIP_BIT_MASK = 7 << OUTCOME_BITS
"""A flip is a uint32: `row << FLIP_ROW_SHIFT | FLIP_BIT_MASK | mask`. An event inverts its shot in
that row if its outcome has odd parity on `mask`. The high bits are the row's byte offset."""

MESSAGE = np.dtype([(name, "i4") for name in ("peer", "sequence", "phase", "row_count")])
"""The correction bits of one phase for one peer: uint64, shape (tile_count, row_count, TILE_WORDS).
`sequence` counts the messages from one QPU to another. `phase` is the local phase that sends it, or
the first that needs it."""

SIZES = np.dtype(
    [(name, "i8") for name in ("local_rows", "correction_rows", "records")]
    + [(name, "i8") for name in ("packed_sites", "sparse_sites", "local_events")]
)
"""The workspace has `local_rows` in phase 0, and `correction_rows` for each tile afterwards.
`local_events` is the mean number of noise events that the QPU draws for a tile."""
