"""The CPU time of a configuration, from its settings alone.

The constants are fitted to random configurations of every generator and decoder (see
journal/forecast-priors.md). `benchmarks.traffic.dry_runs` checks them on a cluster.
"""

import math
from typing import NamedTuple

from qpunet.control.forecasts.circuit_profiles import CircuitProfile
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Link, PlanOptions, Qpu

_LINK_DEFAULTS, _QPU_DEFAULTS, _PLAN_DEFAULTS = (dict(x()) for x in (Link, Qpu, PlanOptions))
_LOCAL_ROUND_S = 2.5e-3
_MIN_PAIR_ERROR = 0.01
"""From the protocol's operations and the pair's wait."""


class _DecoderLaw(NamedTuple):
    """A shot with 10 defects, in a model of 10,000 entries, takes `seconds`.

    Attributes:
        max_whole_entry_count: in a larger model, it decodes only the observables' basis.
    """

    seconds: float
    entry_exponent: float
    defect_exponent: float
    max_whole_entry_count: float = math.inf


_DECODER_LAWS = {
    "none": _DecoderLaw(0, 0, 0),
    "matching": _DecoderLaw(1e-6, 0.1, 0.82),
    "matching-correlated": _DecoderLaw(2.5e-6, 0.15, 0.85),
    "pymatching": _DecoderLaw(5e-6, 0.1, 1.1),
    "pymatching-correlated": _DecoderLaw(2.5e-5, 0.1, 1.2),
    "chromobius": _DecoderLaw(1.8e-5, 0.1, 1.2),
    "bp-ensemble": _DecoderLaw(5e-5, 0.1, 1.6),
    "bposd": _DecoderLaw(1.2e-2, 1.4, 0.6),
    "bplsd": _DecoderLaw(5e-3, 1.4, 0.4, 1 << 15),
    "relay-bp": _DecoderLaw(1.2e-2, 1.2, 0.9, 1 << 15),
    "tesseract": _DecoderLaw(1.3e-3, 1.1, 1.1, 1 << 15),
}
_PLUGIN_LAW = _DecoderLaw(1e-4, 0.5, 1)
_BASIS_ENTRY_FRACTION = 0.1
"""Of a model's entries, those of one basis. The network's noise alone gives about as many."""


class Priors(NamedTuple):
    """What is known before a configuration has a plan.

    Attributes:
        defect_density: the probability that a detector fires, with the noise of links and waits.
        has_heralds: whether the hardware can erase a pair or a qubit.
        timeline_seconds: of one shot, for all configurations that share its timeline.
        sampling_seconds: of the rest of one shot, without the decoder.
        search_seconds, build_seconds: of the search, and of the rest of a compilation.
    """

    defect_density: float
    has_heralds: bool
    timeline_seconds: float
    sampling_seconds: float
    search_seconds: float
    build_seconds: float


def compute_priors(settings: Document, circuit: CircuitProfile) -> Priors:
    """Return the priors of a configuration as decoded JSON."""
    link, qpu = _LINK_DEFAULTS | settings.get("link", {}), _QPU_DEFAULTS | settings.get("qpu", {})
    network = settings.get("network", {})
    qpu_count, comm_qubit_count = network.get("qpu_count", 1), network.get("comm_qubits", 4)
    if isinstance(comm_qubit_count, list):
        comm_qubit_count = sum(comm_qubit_count) / qpu_count
    qubit_count = circuit.size / circuit.round_count
    cut_fraction = min(math.pow((qpu_count - 1) / qubit_count, circuit.cut_exponent), 1.0)
    pair_count = 5 * cut_fraction * qubit_count / qpu_count / max(comm_qubit_count, 1)
    pair_s = link["attempt_time"] / link["success_probability"]
    round_s = _LOCAL_ROUND_S + (pair_count + (qpu_count > 1)) * pair_s
    pair_error = 1 - link["fidelity"] + link["erasure_probability"] + _MIN_PAIR_ERROR
    failure_probability = min(round_s * qpu["failure_rate"], 1.0)
    flip_count = 8 * circuit.noise + 3 * cut_fraction * pair_error
    flip_count += 0.8 * (round_s / float(qpu["t2"]) + failure_probability)
    has_erasures = link["erasure_probability"] > 0 or math.isfinite(float(link["deadline"]))
    return Priors(
        max(flip_count / (1 + 2 * flip_count), 1e-6),
        failure_probability > 0 or (has_erasures and qpu_count > 1),
        (1e-11 + 1.5e-8 * cut_fraction) * circuit.size,
        (2e-9 + 5e-6 * failure_probability) * circuit.size,
        *_predict_compile_seconds(_PLAN_DEFAULTS | settings.get("plan", {}), circuit, qpu_count),
    )


def _predict_compile_seconds(
    plan: Document, circuit: CircuitProfile, qpu_count: int
) -> tuple[float, float]:
    """Return that of the search and of the rest. `accuracy` decodes trial shots of finalists."""
    scale = math.pow(circuit.size, 0.3) * math.pow(qpu_count * plan["effort"], 0.4)
    if plan["file"] or qpu_count == 1:
        return 0.07 * scale, 0.05 * scale
    scale *= 1.7 if plan["partition"] == "auto" else 1
    trial_factor = 15 if circuit.auto_decoder == "bp-ensemble" else 2.7
    return 0.16 * scale, 0.03 * scale * (trial_factor if plan["objective"] == "accuracy" else 1)


def predict_decoding_seconds(decoder: str, circuit: CircuitProfile, defect_density: float) -> float:
    """Return the CPU time of a shot in `decoder`, which is not `auto`."""
    law, defect_count = _DECODER_LAWS.get(decoder, _PLUGIN_LAW), defect_density * circuit.size
    entry_count = circuit.entries_per_detector * circuit.size
    if entry_count > law.max_whole_entry_count or not circuit.noise:
        entry_count *= _BASIS_ENTRY_FRACTION
    seconds = law.seconds * math.pow(entry_count / 10_000, law.entry_exponent)
    return seconds * math.pow(max(defect_count, 1) / 10, law.defect_exponent) * min(defect_count, 1)
