"""Predicts a decoder's CPU time from the size of its model.

The coefficients are fitted to one machine (journal/decoder-cost.md), and are the same on all,
because the default batch size follows from them.
"""

from typing import NamedTuple

from qpunet.arrays import ArrayBundle
from qpunet.decoding.bundles import decode_text
from qpunet.spec.decoder_options import PLUGIN_PREFIX

_DEFECT_S = {"matching": 7e-8, "pymatching": 4e-7, "pymatching-correlated": 1e-6}
_OSD_CELL_S = 5e-8
"""Ordered-statistics decoding, per node and column."""
_MIN_PLUGIN_SHOT_S = 0.03


class DecoderCost(NamedTuple):
    """The CPU time of one shot. For a plug-in it is only a presumed upper bound."""

    shot_s: float
    is_upper_bound: bool = False


def estimate_decoder_cost(model: ArrayBundle) -> DecoderCost:
    """Return the cost for a result of `build_decoder_model`."""
    name, node_count = decode_text(model["decoder"]), len(model["node_detectors"])
    if name.startswith(PLUGIN_PREFIX):
        shot_s = _OSD_CELL_S * node_count * int(model["hypergraph_fault_count"][0])
        return DecoderCost(max(shot_s, _MIN_PLUGIN_SHOT_S), is_upper_bound=True)
    if not node_count:
        return DecoderCost(0.0)
    defect_count = float(model["defect_count"][0])
    if name in _DEFECT_S:
        shot_s = _DEFECT_S[name] * defect_count
    else:
        shot_s = _OSD_CELL_S * node_count * len(model["column_probabilities"])
        shot_s *= min(defect_count, 1)
    # Two digits hide the last bits of the probabilities, which may differ between processors.
    return DecoderCost(float(f"{shot_s:.2g}"))
