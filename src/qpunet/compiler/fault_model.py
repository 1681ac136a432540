"""Writes `estimation.bin`, which holds what a configuration's estimation runs need."""

from pathlib import Path

import numpy as np

from qpunet.arrays import map_arrays, pack_arrays
from qpunet.circuit.model import LINK_SAMPLED
from qpunet.compiler.pipeline import CompiledConfiguration
from qpunet.errors import RefusalError
from qpunet.estimation.fault_model import build_fault_model
from qpunet.estimation.path_graph import build_path_graph
from qpunet.estimation.runs import ESTIMATION_FILE
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import choose_settings


def write_estimation_file(compiled: CompiledConfiguration, directory: Path) -> None:
    """Write `estimation.bin` beside the `decoder.bin` in `directory`, the same on every machine.

    Raises:
        RefusalError: the configuration's rate cannot be estimated.
    """
    circuit = compiled.plan.evaluation.distributed.circuit
    if not len(circuit.observables):
        raise RefusalError("the circuit has no observable, and so no logical error rate")
    decoder_model = map_arrays(directory / "decoder.bin")
    postselected = compiled.configuration.postselected_detectors
    indices = np.array(
        range(len(circuit.detectors)) if postselected == "all" else postselected, np.int32
    )
    is_general = np.zeros(np.count_nonzero(circuit.operations["flags"] & LINK_SAMPLED), np.bool_)
    model, _ = build_fault_model(circuit, decoder_model, indices, is_general)
    values = {
        "observable_count": len(circuit.observables),
        **model._asdict(),
        **build_path_graph(model)._asdict(),
    }
    arrays = {name: np.asarray(value) for name, value in values.items()}
    settings = choose_settings(Sampler(arrays, decoder_model))
    arrays |= {name: np.asarray(value) for name, value in settings._asdict().items()}
    (directory / ESTIMATION_FILE).write_bytes(pack_arrays(arrays))
