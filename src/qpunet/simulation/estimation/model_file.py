"""Completes a fault model with everything that all runs share, as `estimation.bin`."""

import tempfile
from pathlib import Path

import numpy as np

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.estimation import timelines
from qpunet.simulation.estimation.fault_model import FaultModel, build_fault_model
from qpunet.simulation.estimation.path_graph import build_path_graph
from qpunet.simulation.estimation.runs import ESTIMATION_FILE, Estimator
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.strata import choose_strata
from qpunet.support.arrays import ArrayBundle, map_arrays, pack_arrays


def write_model_file(model: FaultModel, link_arrays: ArrayBundle, directory: Path) -> None:
    """Write `estimation.bin` beside the `decoder.bin` in `directory`.

    Args:
        link_arrays: the fields of `LinkNoise` and, after `TIMELINE_PREFIX`, of the link program.

    Raises:
        RefusalError: no shot fails, or a part of the pilot refuses the model.
    """
    values = {**model._asdict(), **build_path_graph(model)._asdict(), **link_arrays}
    arrays = {name: np.asarray(value) for name, value in values.items()}
    arrays |= choose_strata(Sampler(arrays, map_arrays(directory / "decoder.bin")))
    (directory / ESTIMATION_FILE).write_bytes(pack_arrays(arrays))


def write_uncut_model(circuit: Circuit, decoder_name: str, directory: Path) -> None:
    """Write `decoder.bin` and `estimation.bin` for a circuit without a network."""
    decoder_model = add_lookup_tables(build_decoder_model(decoder_name, circuit))
    (directory / "decoder.bin").write_bytes(pack_arrays(decoder_model))
    model, (intensities, pair_faults) = build_fault_model(
        circuit, decoder_model, np.zeros(0, np.int32), np.zeros(0, np.bool_)
    )
    noise = timelines.LinkNoise(intensities, np.zeros(0, timelines.WAIT_TERM), pair_faults)
    write_model_file(model, noise._asdict(), directory)


def load_kernels() -> None:
    """Compile every kernel of an estimate, or load it from the cache."""
    timelines.load_kernels()
    text = generate_circuit_text("repetition_code:memory", 5, 2, 1e-3)
    circuit = parse_circuit(text.replace("TICK", "E(1e-6) X0 X4 X8", 1))
    with tempfile.TemporaryDirectory() as name:
        write_uncut_model(circuit, "matching", Path(name))
        Estimator(Path(name)).execute_run(0, 0)
