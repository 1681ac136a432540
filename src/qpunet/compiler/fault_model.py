"""Writes `estimation.bin`, which holds what a configuration's estimation runs need."""

from pathlib import Path

import numpy as np

from qpunet.arrays import Array, map_arrays, pack_arrays
from qpunet.circuit.model import LINK_SAMPLED, PAULI_Z
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.link_lowering import to_ticks
from qpunet.compiler.pipeline import CompiledConfiguration
from qpunet.errors import RefusalError
from qpunet.estimation.fault_model import build_fault_model
from qpunet.estimation.path_graph import build_path_graph
from qpunet.estimation.runs import ESTIMATION_FILE
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import choose_settings
from qpunet.estimation.timelines import TIMELINE_PREFIX, WAIT_TERM


def write_estimation_file(compiled: CompiledConfiguration, directory: Path) -> None:
    """Write `estimation.bin` beside the `decoder.bin` in `directory`, the same on every machine.

    Raises:
        RefusalError: the configuration's rate cannot be estimated.
    """
    evaluation = compiled.plan.evaluation
    circuit = evaluation.distributed.circuit
    if not len(circuit.observables):
        raise RefusalError("the circuit has no observable, and so no logical error rate")
    decoder_model = map_arrays(directory / "decoder.bin")
    postselected = compiled.configuration.postselected_detectors
    indices = np.array(
        range(len(circuit.detectors)) if postselected == "all" else postselected, np.int32
    )
    is_pair = np.zeros(len(circuit.operations), np.bool_)
    is_pair[evaluation.noisy.pair_positions] = True
    sampled = np.flatnonzero(circuit.operations["flags"] & LINK_SAMPLED)
    model, timeline_faults = build_fault_model(circuit, decoder_model, indices, is_pair[sampled])
    operation_faults = np.full((len(circuit.operations), 3), -1, np.int32)
    operation_faults[sampled] = timeline_faults.site_faults
    repeated_pairs = evaluation.request_pairs[~evaluation.routes.is_direct]
    values = {
        "constant_intensities": timeline_faults.constant_intensities,
        "wait_terms": _list_wait_terms(evaluation, operation_faults),
        "pair_faults": operation_faults[evaluation.noisy.pair_positions[repeated_pairs]],
        **{
            TIMELINE_PREFIX + name: array
            for name, array in evaluation.pilot.timeline._asdict().items()
        },
        "observable_count": len(circuit.observables),
        **model._asdict(),
        **build_path_graph(model)._asdict(),
    }
    arrays = {name: np.asarray(value) for name, value in values.items()}
    settings = choose_settings(Sampler(arrays, decoder_model))
    arrays |= {name: np.asarray(value) for name, value in settings._asdict().items()}
    (directory / ESTIMATION_FILE).write_bytes(pack_arrays(arrays))


def _list_wait_terms(evaluation: Evaluation, operation_faults: Array) -> Array:
    """X and Y at rate 1 / (4 T1), and Z at 1 / (2 T2) less that, give the exact waiting channel."""
    site_faults = operation_faults[evaluation.noisy.site_positions]
    sites, columns = np.nonzero(site_faults >= 0)
    groups = evaluation.waiting.groups[evaluation.waiting.sites["group"][sites]]
    decays = evaluation.pilot.timeline.decay_classes[groups["decay_class"]]
    flip_rates = decays["relaxation"] / 4
    terms = np.empty(len(sites), WAIT_TERM)
    terms["fault"], terms["start"], terms["stop"] = (
        site_faults[sites, columns],
        groups["start"],
        groups["stop"],
    )
    terms["offset"] = to_ticks(groups["offset"], evaluation.pilot.tick)
    terms["rate"] = np.where(
        columns + 1 == PAULI_Z, np.maximum(decays["dephasing"] / 2 - flip_rates, 0), flip_rates
    )
    return terms[np.argsort(terms["fault"], kind="stable")]
