"""Times a decoder of hypergraphs, for the CPU time that `qpunet plan` shows.

Its time depends on how soon it converges, which the laws of `cost` miss by up to 10 times. Only
those laws may set a batch size or anything else that selects shots.
"""

import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from qpunet.simulation.decoding.bundles import Predict
from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.decoders import check_installed, load_decoder
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.packed_rows import RecordBlocks
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.support.arrays import Array, ArrayBundle, map_arrays
from qpunet.support.errors import RefusalError

_DURATION_S, _MAX_PREDICTED_SHOT_S = 0.5, 1.0
_MAX_SHOT_COUNT, _MAX_BIT_COUNT = 4096, 1 << 24


def measure_decoder_seconds(
    model: ArrayBundle, observable_count: int, write_programs: Callable[[Path], None]
) -> float | None:
    """Return the decoder's CPU time for a shot of the programs that `write_programs` writes.

    Returns None for a matcher, whose law suffices, and for a decoder that is a plug-in, is not
    installed here or is too slow to try.
    """
    cost = estimate_decoder_cost(model)
    if cost.is_matcher or cost.is_upper_bound or not 0 < cost.shot_s <= _MAX_PREDICTED_SHOT_S:
        return None
    try:
        check_installed(model)
    except RefusalError:
        return None
    predict = load_decoder(model, observable_count)
    syndromes = _sample_syndromes(model, write_programs)
    assert predict is not None
    if get_decoder_name(model) == "bp-ensemble":  # Its densest shot loads every kernel.
        predict(syndromes[[np.bitwise_count(syndromes).sum(axis=1).argmax()]])
    return float(f"{time_shots(predict, syndromes):.2g}")


def time_shots(predict: Predict, syndromes: Array) -> float:
    """Return the mean CPU time of a shot. Slices double, so that a slow decoder stops early."""
    shot_count, start_s = 0, time.thread_time()
    while shot_count < len(syndromes) and time.thread_time() - start_s < _DURATION_S:
        shot_count += len(predict(syndromes[shot_count : 2 * shot_count + 1]))
    return (time.thread_time() - start_s) / shot_count


def _sample_syndromes(model: ArrayBundle, write_programs: Callable[[Path], None]) -> Array:
    """Only the engine has the correlation of the heralds that one failure of a QPU fires."""
    shot_count = min(_MAX_BIT_COUNT // len(model["target_flips"]) + 1, _MAX_SHOT_COUNT)
    with tempfile.TemporaryDirectory(prefix="qpunet-plan-") as name:
        write_programs(directory := Path(name))
        records, _, _ = run_batch(directory, 0, shot_count)
        tallier = Tallier(map_arrays(directory / "readout.bin"), model)
        return tallier.scan_chunk(RecordBlocks.from_rows(records, shot_count), shot_count).syndromes
