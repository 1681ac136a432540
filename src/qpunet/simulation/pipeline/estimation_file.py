"""Lowers a plan to the fault model of its estimates, with each fault's dependence on the waits."""

from pathlib import Path

import numpy as np

from qpunet.simulation.circuit.model import LINK_SAMPLED, NOISE1, PAULI_Z
from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.decoding.readout import resolve_postselection
from qpunet.simulation.estimation.fault_model import build_fault_model
from qpunet.simulation.estimation.model_file import write_model_file
from qpunet.simulation.estimation.timelines import TIMELINE_PREFIX, WAIT_TERM, LinkNoise
from qpunet.simulation.pipeline.compilation import CompiledConfiguration
from qpunet.support.arrays import Array, map_arrays
from qpunet.support.errors import RefusalError


def write_estimation_file(compiled: CompiledConfiguration, directory: Path) -> None:
    """Write `estimation.bin` beside the `decoder.bin` in `directory`, the same on every machine.

    Raises:
        RefusalError: the configuration's rate cannot be estimated.
    """
    evaluation = compiled.plan.evaluation
    circuit = evaluation.distributed.circuit
    if not len(circuit.observables):
        raise RefusalError("the circuit has no observable, and so no logical error rate")
    _check_heralded_errors(evaluation)
    if evaluation.attempt_sites:
        value = evaluation.hardware.qpu_table["attempt_dephasing"].max()
        raise RefusalError(
            f"an estimate does not cover qpu.attempt_dephasing = {value:g}, whose errors depend on "
            "the attempts of all concurrent requests; sample more shots instead"
        )
    decoder_model = map_arrays(directory / "decoder.bin")
    postselected = compiled.configuration.postselected_detectors
    indices = resolve_postselection(postselected, len(compiled.circuit.detectors))
    is_pair = np.zeros(len(circuit.operations), np.bool_)
    is_pair[evaluation.noisy.pair_positions] = True
    is_noise = circuit.operations["kind"] == NOISE1
    sampled = np.flatnonzero(is_noise & (circuit.operations["flags"] & LINK_SAMPLED > 0))
    model, timeline_faults = build_fault_model(circuit, decoder_model, indices, is_pair[sampled])
    operation_faults = np.full((len(circuit.operations), 3), -1, np.int32)
    operation_faults[sampled] = timeline_faults.site_faults
    repeated_pairs = evaluation.request_pairs[~evaluation.routes.is_direct]
    noise = LinkNoise(
        timeline_faults.constant_intensities,
        _list_wait_terms(evaluation, operation_faults),
        operation_faults[evaluation.noisy.pair_positions[repeated_pairs]],
    )
    program = evaluation.pilot.timeline._asdict() | evaluation.pilot.faults._asdict()
    link_arrays = noise._asdict() | {TIMELINE_PREFIX + name: program[name] for name in program}
    write_model_file(model, link_arrays, directory)


def _check_heralded_errors(evaluation: Evaluation) -> None:
    """Erased pairs are independent faults, which an estimate covers. The other two are not."""
    if evaluation.erasures.failure_rates.any():
        raise RefusalError(
            "an estimate cannot cover qpu.failure_rate, because one failure erases many qubits "
            "together; sample more shots instead"
        )
    if evaluation.pilot.problem.can_be_late.any():
        raise RefusalError(
            "an estimate cannot cover link.deadline, because a late pair coincides with a long "
            "wait; sample more shots instead"
        )


def _list_wait_terms(evaluation: Evaluation, operation_faults: Array) -> Array:
    """X and Y at rate 1 / (4 T1), and Z at 1 / (2 T2) less that, give the exact waiting channel."""
    site_faults = operation_faults[evaluation.noisy.site_positions]
    sites, columns = np.nonzero(site_faults >= 0)
    groups = evaluation.waiting.groups[evaluation.waiting.sites["group"][sites]]
    decays = evaluation.pilot.faults.decay_classes[groups["decay_class"]]
    flip_rates = decays["relaxation"] / 4
    terms = np.empty(len(sites), WAIT_TERM)
    terms["fault"], terms["start"], terms["stop"] = (
        site_faults[sites, columns],
        groups["start"],
        groups["stop"],
    )
    terms["offset"] = groups["offset"] / evaluation.pilot.tick
    terms["rate"] = np.where(
        columns + 1 == PAULI_Z, np.maximum(decays["dephasing"] / 2 - flip_rates, 0), flip_rates
    )
    return terms[np.argsort(terms["fault"], kind="stable")]
