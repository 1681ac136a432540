"""Checks that a cluster's counts agree with those of Stim and PyMatching on the exports."""

import tempfile
from pathlib import Path
from typing import Any

import scipy.stats

from benchmarks.support.sinter_runs import EventRate, export_circuits, run_sinter
from qpunet import Client, Sweep

INCONSISTENT = "INCONSISTENT"
_SIGNIFICANCE = 1e-5
_MAX_STANDARD_ERRORS = 5
_MEAN_WAIT_ERROR_TOLERANCE = 1.25
_MEAN_WAIT_EVENT_TOLERANCE = 0.002
"""An export replaces each shot's waits by their means, which may change the rates this much."""

_MIN_PEER_ERROR_COUNT = 30
"""With fewer of sinter's errors, even a rate that is wrong by a factor of 3 could pass."""

_EXACT_SHOT_COUNT = 1_000_000
_EXACT_DECODERS = (
    ("pymatching-correlated", "pymatching-correlated", 1.0),
    ("auto", "pymatching", 1.1),
)
"""qpunet's decoder, sinter's, and their tolerance. The first two are the same on the same model.

The others choose differently between matchings of equal weight, which moved a rate by up to 6%.
"""


def are_rates_consistent(left: tuple[int, int], right: tuple[int, int], tolerance: float) -> bool:
    """Return whether two (errors, shots) can come from rates within a factor of `tolerance`.

    Given the sum of the errors, each side's share is binomial. This tests both for an excess.
    """
    error_count = left[0] + right[0]
    for (errors, shots), (_, other_shots) in ((left, right), (right, left)):
        max_share = tolerance * shots / (tolerance * shots + other_shots)
        if scipy.stats.binom.sf(errors - 1, error_count, max_share) < _SIGNIFICANCE:
            return False
    return True


def judge_error_rate(result: dict[str, Any], peer_counts: tuple[int, int]) -> str:
    """A plan that packs gates on one pair has faults that Stim decomposes worse than qpunet."""
    counts = (result["errors"], result["committed_shots"])
    if are_rates_consistent(counts, peer_counts, _MEAN_WAIT_ERROR_TOLERANCE):
        return "consistent" if peer_counts[0] >= _MIN_PEER_ERROR_COUNT else "too few errors"
    is_lower = counts[0] * peer_counts[1] < peer_counts[0] * counts[1]
    is_packed = result["plan"]["pairs_by_style"]["packed"] > 0
    return "ours lower" if is_lower and is_packed else INCONSISTENT


def judge_event_rate(result: dict[str, Any], peer: EventRate) -> str:
    """Compare detection events per shot, which are frequent even if no shot has an error."""
    shot_count = result["committed_shots"]
    standard_error = peer.deviation * (1 / peer.shot_count + 1 / shot_count) ** 0.5
    max_difference = _MEAN_WAIT_EVENT_TOLERANCE * peer.mean + _MAX_STANDARD_ERRORS * standard_error
    is_equal = abs(result["detection_events"] / shot_count - peer.mean) <= max_difference
    return "consistent" if is_equal else INCONSISTENT


def check_deterministic_waits(client: Client) -> bool:
    """Compare the error rates on links that always herald, for which the export is exact."""
    verdicts = [_compare_decoders(client, *arguments) for arguments in _EXACT_DECODERS]
    return all(verdicts)


def _compare_decoders(client: Client, decoder: str, peer_decoder: str, tolerance: float) -> bool:
    cases = [
        {"circuit.generator": f"surface_code:rotated_memory_{basis}", "plan.remote_gate": style}
        for basis in "xz"
        for style in ("gate", "state")
    ]
    sweep = Sweep(
        circuit={"generator": cases[0]["circuit.generator"], "distance": 5, "rounds": 5},
        shots=_EXACT_SHOT_COUNT,
        decoder=decoder,
        network={"qpu_count": 4},
        link={"success_probability": 1.0, "fidelity": 0.95},
        qpu={"t2": "1 s"},
        plan={"packing": "none"},
        sweep={"case": cases},
    )
    results = client.run(sweep).configurations
    with tempfile.TemporaryDirectory() as directory:
        exports = export_circuits(sweep.configurations, Path(directory), is_pruned=False)
        peer = run_sinter(
            [export.path for export in exports], _EXACT_SHOT_COUNT, decoder=peer_decoder
        )
    verdicts = []
    for case, result, peer_count in zip(cases, results, peer.error_counts, strict=True):
        counts = (result["errors"], _EXACT_SHOT_COUNT), (peer_count, _EXACT_SHOT_COUNT)
        verdicts.append(are_rates_consistent(*counts, tolerance))
        print(
            f"Deterministic waits, {' '.join(case.values())}, {decoder}: {result['errors']:,} "
            f"errors, sinter {peer_count:,}: {'consistent' if verdicts[-1] else INCONSISTENT}"
        )
    return all(verdicts)
