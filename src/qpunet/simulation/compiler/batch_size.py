"""The default batch size, from a model of a shot's CPU time. Nothing here reads a clock."""

import msgspec
import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.decoding.cost import DecoderCost
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_MAX_DEFAULT_BATCH_SIZE = 1 << 20
_BATCH_WORK = 1 << 48
_MAX_HERALD_BITS, _WORD_SHOTS = 1 << 32, 64
_MAX_BATCH_SUM = 1 << 62

_MAX_DECODING_S = 16.0
_MAX_HYPERGRAPH_DECODING_S = 2.0
"""Decoders that take less for the circuit's own batch size keep it, and so see the same shots."""

_SLOW_DECODING_S = 0.25
_SLOW_DECODING_S_PER_OPERATION = 5e-6
"""A slower decoder gets this much work a batch, which outweighs a batch's fixed costs."""

_SAMPLING_S_PER_OPERATION, _SAMPLING_S_PER_FAILURE = 1e-10, 1e-7
_SAMPLING_S_PER_DEPHASING_ERROR, _MAX_SAMPLING_S_PER_DEPHASING_SITE = 1e-6, 7e-8


def choose_batch_size(circuit: Circuit, decoder_cost: DecoderCost | None = None) -> int:
    """Return the largest power of two whose square times the operation count is within a limit.

    Small circuits thus commit few, large batches, and large ones stay within memory. A slow decoder
    lowers the result, so that rates appear early and `max_errors` takes effect.
    """
    operation_count, batch_size = len(circuit.operations), _MAX_DEFAULT_BATCH_SIZE
    while batch_size > TILE_SHOTS and batch_size**2 * operation_count > _BATCH_WORK:
        batch_size //= 2
    if decoder_cost is None or batch_size * decoder_cost.shot_s <= (
        _MAX_DECODING_S if decoder_cost.is_matcher else _MAX_HYPERGRAPH_DECODING_S
    ):
        return batch_size
    limit_s = max(_SLOW_DECODING_S, _SLOW_DECODING_S_PER_OPERATION * operation_count)
    if decoder_cost.is_upper_bound:
        limit_s = _MAX_DECODING_S
    while batch_size > 1 and batch_size * decoder_cost.shot_s > limit_s:
        batch_size //= 2
    return batch_size


def limit_batch_size(batch_size: int, herald_count: int) -> int:
    """Halve `batch_size` until the records of the hardware's heralds fit a node's memory."""
    while batch_size > _WORD_SHOTS and batch_size * herald_count > _MAX_HERALD_BITS:
        batch_size //= 2
    return batch_size


def check_batch_sums(batch_size: int, pilot: Pilot) -> None:
    """Raise RefusalError if a sum over one batch's shots could exceed 63 bits."""
    for name, values in msgspec.structs.asdict(pilot.statistics).items():
        mean = float(np.max(values, initial=0)) / pilot.shot_count
        if not name.startswith("max_") and mean * batch_size > _MAX_BATCH_SUM:
            raise RefusalError(
                f"with batch_size = {batch_size}, a batch's sum of {name} can exceed 63 bits; "
                f"set batch_size to at most {int(_MAX_BATCH_SUM / mean)}"
            )


def estimate_cpu_seconds(
    distributed: Circuit, failure_count: int, attempt_means: Array, decoder_cost: DecoderCost | None
) -> dict[str, float | None]:
    """Return a shot's expected CPU time for `sampling` and `decoding`. None means unknown.

    `failure_count` is a shot's mean number of failures of QPUs and of their qubits, and
    `attempt_means` the error probability of each site of `qpu.attempt_dephasing`.
    """
    sampling_s = _SAMPLING_S_PER_OPERATION * len(distributed.operations) + min(
        _SAMPLING_S_PER_DEPHASING_ERROR * float(attempt_means.sum()),
        _MAX_SAMPLING_S_PER_DEPHASING_SITE * len(attempt_means),
    )
    return {
        "sampling": float(f"{sampling_s + _SAMPLING_S_PER_FAILURE * failure_count:.2g}"),
        "decoding": None
        if decoder_cost is None or decoder_cost.is_upper_bound
        else decoder_cost.shot_s,
    }
