"""Identifies the part of a link program that determines the times of a shot."""

import numpy as np
import xxhash

from qpunet.arrays import pack_arrays
from qpunet.engine.timeline_format import PAIR_CLASS, Timeline


def hash_timeline(timeline: Timeline, tick: int) -> bytes:
    """Return the digest of a result of `lower_timeline`, without what only affects errors."""
    hops, parameters = timeline.hops.copy(), timeline.parameters
    decay, has_routes = timeline.decay_classes[PAIR_CLASS], len(hops) > parameters["link_count"]
    if not (hops["purification_rounds"].any() or (has_routes and parameters["min_pair_fidelity"])):
        hops["eigenvalues"] = hops["protocol_errors"] = decay = 0
    arrays = timeline._replace(hops=hops, decay_classes=np.array(decay))._asdict()
    return xxhash.xxh3_128_digest(pack_arrays(arrays | {"tick": np.array(tick)}))
