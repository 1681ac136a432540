"""The QPU program: what a QPU node executes for every tile of a batch.

A row holds one bit for each of a tile's shots: the X or the Z part of one qubit's Pauli frame, or a
measurement's flip. A Clifford gate is a few XORs of rows, and a single-qubit gate often only
renames them. Instructions run in phases. A phase starts when the corrections that it reads have
arrived, and its own corrections are sent when it ends.
"""

import numpy as np

INSTRUCTION = np.dtype(
    [("opcode", "u2"), ("table", "u2"), ("target", "i4"), ("source", "i4"), ("argument", "i4")]
)
"""`target` and `source` are rows of the workspace unless the opcode says otherwise."""

XOR = 0
"""target = source ^ row `argument`."""
LOCAL_NOISE = 1
"""target = source, flipped in each shot where local site `argument` has an outcome in `table`, a
set of 16 bits."""
SPARSE_NOISE = 2
"""Like `LOCAL_NOISE`, for a sparse site of the link program, whose outcomes are Paulis."""
PACKED_NOISE = 3
"""target = source ^ the X bits (`table` 0) or Z bits (1) of the link program's packed site."""
ZERO = 4
"""target = 0."""
RANDOM = 5
"""target = the bits of frame stream `argument`: a stabilizer, applied with probability 1/2."""
RECEIVE = 6
"""target = row `argument` of the inbox."""
SEND = 7
"""Row `argument` of the outbox = source."""
RECORD = 8
"""Row `argument` of the records = source."""

NOISE_SITE = np.dtype([("stream", "i4"), ("channel", "i4")])
"""A channel that the QPU samples. QPUs that share a site draw it from the same stream."""

OUTCOME_COUNT = 16
THRESHOLD_SCALE = 1 << 30
"""A channel's thresholds are its cumulative outcome probabilities, given that it occurs, times
this."""

MESSAGE = np.dtype(
    [(name, "i4") for name in ("peer", "sequence", "phase", "first_row", "row_count")]
)
"""The correction bits of one phase for one peer. `sequence` counts the messages from one QPU to
another. `phase` is the local phase that sends it, or the first that needs it."""

SIZES = np.dtype(
    [(name, "i8") for name in ("rows", "records", "packed_sites", "sparse_sites", "local_events")]
)
"""`local_events` is the mean number of local noise events in a tile."""
