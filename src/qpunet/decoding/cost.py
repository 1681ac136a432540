"""Predicts a decoder's CPU time from the size of its model.

The coefficients are fitted to one machine (journal/decoder-cost.md), and are the same on all,
because the default batch size follows from them.
"""

import math
from typing import NamedTuple

from qpunet.arrays import ArrayBundle
from qpunet.decoding.bundles import decode_text, get_options
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, PLUGIN_PREFIX

_POWER_LAWS = {
    "matching": (8e-8, 0, 1),
    "matching-correlated": (1.2e-7, 0, 1),
    "pymatching": (8e-7, 0, 1),
    "pymatching-correlated": (1.5e-6, 0, 1.1),
    "chromobius": (2.2e-6, 0, 1.15),
    "bp-ensemble": (2e-7, 0.25, 1.15),
    "bposd": (1.2e-7, 1.06, 0.82),
    "bplsd": (1.2e-8, 1.32, 0.44),
    "relay-bp": (5.9e-7, 0.77, 1.24),
    "tesseract": (6.6e-8, 0.75, 1.02),
}
"""By decoder: seconds, and the exponents of the check matrix's entries and of a shot's defects."""

_WORK_OPTIONS = ("max_iter", "num_sets", "set_max_iter", "stop_nconv", "det_beam", "num_det_orders")
"""Limits that only some shots reach. Time is taken to grow with their square roots."""

_PLUGIN_CELL_S = 5e-8
_MIN_PLUGIN_SHOT_S = 0.03
"""A plug-in is presumed slow: on a hypergraph, like BP+OSD for each pair of detector and fault."""


class DecoderCost(NamedTuple):
    """The CPU time of one shot.

    Attributes:
        is_upper_bound: whether `shot_s` is only presumed, as for a plug-in.
        is_matcher: whether the time is proportional to the number of defects.
    """

    shot_s: float
    is_upper_bound: bool = False
    is_matcher: bool = False


def count_entries(model: ArrayBundle) -> int:
    """Return the number of entries in a model's check matrices. A matcher has none."""
    return sum(int(array[-1]) for key, array in model.items() if key.endswith("column_offsets"))


def estimate_decoder_cost(model: ArrayBundle) -> DecoderCost:
    """Return the cost for a result of `build_decoder_model`."""
    name, node_count = decode_text(model["decoder"]), len(model["node_detectors"])
    if name.startswith(PLUGIN_PREFIX):
        shot_s = _PLUGIN_CELL_S * node_count * int(model["hypergraph_fault_count"][0])
        return DecoderCost(max(shot_s, _MIN_PLUGIN_SHOT_S), is_upper_bound=True)
    if not node_count:
        return DecoderCost(0.0)
    defect_count = float(model["defect_count"][0])
    shot_s, entry_exponent, defect_exponent = _POWER_LAWS[name]
    shot_s *= count_entries(model) ** entry_exponent * max(defect_count, 1) ** defect_exponent
    shot_s *= min(defect_count, 1)  # A shot without a defect is not decoded.
    options, defaults = get_options(model), DEFAULT_OPTIONS[name]
    if options.get("max_iter") == 0:  # ldpc then takes the number of columns.
        options["max_iter"] = len(model["column_probabilities"])
    for key in _WORK_OPTIONS:
        if isinstance(defaults.get(key), int):
            shot_s *= math.sqrt(max(options[key] / defaults[key], 1))
    # Two digits hide the last bits of the probabilities, which may differ between processors.
    return DecoderCost(float(f"{shot_s:.2g}"), is_matcher=not entry_exponent)
