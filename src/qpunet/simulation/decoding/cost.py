"""Predicts a decoder's CPU time from the size of its model.

The coefficients are fitted to one machine (journal/decoder-cost.md), and are the same on all,
because the default batch size follows from them.
"""

import math
from typing import NamedTuple

from qpunet.simulation.decoding.bundles import decode_text, get_options
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, PLUGIN_PREFIX
from qpunet.support.arrays import ArrayBundle


class _Law(NamedTuple):
    """A shot takes `seconds` times the powers of the check matrix's entries and of its defects.

    Attributes:
        node_s: the time for each node of the model, even far from any defect.
        dense_share: with defects on this share of the nodes, each takes twice as long.
    """

    seconds: float
    entry_exponent: float
    defect_exponent: float
    node_s: float = 0.0
    dense_share: float = math.inf


_LAWS = {
    "matching": _Law(2.8e-8, 0, 1, dense_share=0.065),
    "matching-correlated": _Law(3.5e-8, 0, 1, node_s=2.7e-9, dense_share=0.065),
    "pymatching": _Law(2.2e-7, 0, 1.28),
    "pymatching-correlated": _Law(3.5e-7, 0, 1.4),
    "chromobius": _Law(1.7e-6, 0, 1.2),
    "bp-ensemble": _Law(2e-7, 0.25, 1.15),
    "bposd": _Law(1.2e-7, 1.06, 0.82),
    "bplsd": _Law(1.2e-8, 1.32, 0.44),
    "relay-bp": _Law(5.9e-7, 0.77, 1.24),
    "tesseract": _Law(6.6e-8, 0.75, 1.02),
}
_MAX_DEFECT_SHARE = 0.15
"""About the threshold, beyond which a defect's time no longer grows with their density."""

_WORK_OPTIONS = ("max_iter", "num_sets", "set_max_iter", "stop_nconv", "det_beam", "num_det_orders")
"""Limits that only some shots reach. Time is taken to grow with their square roots."""

_PLUGIN_CELL_S = 5e-8
_MIN_PLUGIN_SHOT_S = 0.03
"""A plug-in is presumed slow: on a hypergraph, like BP+OSD for each pair of detector and fault."""


class DecoderCost(NamedTuple):
    """The CPU time of one shot.

    Attributes:
        is_upper_bound: whether `shot_s` is only presumed, as for a plug-in.
        is_matcher: whether the time follows from the number of defects, even if a shot fails.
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
    law, defect_share = _LAWS[name], min(defect_count / node_count, _MAX_DEFECT_SHARE)
    shot_s = law.seconds * count_entries(model) ** law.entry_exponent
    shot_s *= max(defect_count, 1) ** law.defect_exponent
    shot_s += shot_s * (defect_share / law.dense_share) ** 2 + law.node_s * node_count
    shot_s *= min(defect_count, 1)  # A shot without a defect is not decoded.
    options, defaults = get_options(model), DEFAULT_OPTIONS[name]
    if options.get("max_iter") == 0:  # ldpc then takes the number of columns.
        options["max_iter"] = len(model["column_probabilities"])
    for key in _WORK_OPTIONS:
        if isinstance(defaults.get(key), int):
            shot_s *= math.sqrt(max(options[key] / defaults[key], 1))
    # Two digits hide the last bits of the probabilities, which may differ between processors.
    return DecoderCost(float(f"{shot_s:.2g}"), is_matcher=not law.entry_exponent)
