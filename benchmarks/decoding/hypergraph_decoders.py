"""CPU time and errors of every hypergraph decoder on cut circuits, beside each library by itself.

    python -m benchmarks.decoding.hypergraph_decoders run --cases bicycle-72 --output rows.jsonl
    python -m benchmarks.decoding.hypergraph_decoders summarize rows.jsonl

A decoder gets the engine's shots until its time is up, and its errors are shown beside those of
`auto` on the same shots. Runs with different seeds pool. A library by itself gets Stim's model of
the export, with all detectors or with those of one basis picked for it.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd
import scipy.sparse
import stim

from qpunet.simulation.circuit import codes
from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import build_decoder_model
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.simulation.decoding.readout import extract_samples, get_bit_count
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.pipeline.compilation import CompiledConfiguration, compile_configuration
from qpunet.spec.configuration import Configuration, hash_circuit_text
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, DecoderOptions
from qpunet.support.arrays import Array, map_arrays

Decode = Callable[[Array], Array]
"""Maps detection events to observable flips, both with a row of 0 and 1 a shot."""

_MEMORY, _CNOT = codes.generate_code_memory, codes.generate_transversal_cnot
CASES = {
    "bicycle-72": (lambda: _MEMORY(codes.build_bicycle_code(), 6, 0.003, basis="X"), 4, 0.985),
    "bicycle-144": (lambda: _MEMORY(codes.build_bicycle_code(12), 12, 0.003, basis="X"), 8, 0.987),
    "cnot-5": (lambda: _CNOT(codes.build_surface_code(5), 5, 0.003, basis="X"), 3, 0.97),
    "cnot-9": (lambda: _CNOT(codes.build_surface_code(9), 4, 0.005, basis="X"), 8, 0.97),
    "color-5": (lambda: _MEMORY(codes.build_color_code(5), 5, 0.002, basis="X"), 3, 0.97),
    "color-9": (lambda: _MEMORY(codes.build_color_code(9), 5, 0.003, basis="X"), 4, 0.97),
    "color-7-erasure": (lambda: _MEMORY(codes.build_color_code(7), 3, 1e-3, erasure=0.02), 2, 0.98),
    "bicycle-72-saturated": (lambda: _MEMORY(codes.build_bicycle_code(), 6, 0.003), 4, 0.85),
    "bicycle-144-saturated": (lambda: _MEMORY(codes.build_bicycle_code(12), 12, 0.003), 8, 0.85),
    "cnot-5-saturated": (lambda: _CNOT(codes.build_surface_code(5), 5, 0.03), 3, 0.85),
}
"""The circuit, the number of QPUs and the links' fidelity. Most saturated shots fail."""

_LIBRARIES = ("bposd", "bplsd", "relay-bp", "tesseract")
ROWS = [
    f"{name} {detectors} {source}"
    for name in _LIBRARIES
    for detectors in ("all", "connected")
    for source in ("qpunet", "direct")
] + ["chromobius all qpunet", "chromobius all direct"]
_MAX_STEP_S = 0.5


def compile_case(name: str) -> CompiledConfiguration:
    generate, qpu_count, fidelity = CASES[name]
    return compile_cut(generate(), qpu_count, fidelity, "60 s")


def compile_cut(text: str, qpu_count: int, fidelity: float, t2: str) -> CompiledConfiguration:
    data_qubits = max(50, -(-stim.Circuit(text).num_qubits // qpu_count))
    values = {
        "circuit": {"digest": hash_circuit_text(text), "name": "case"},
        "network": {"qpu_count": qpu_count, "data_qubits": data_qubits},
        "link": {"fidelity": fidelity},
        "qpu": {"t2": t2},
        "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
    }
    return compile_configuration(Configuration.model_validate(values), text)


def pack_bits(bits: Array) -> Array:
    return np.packbits(bits, axis=1, bitorder="little")


def unpack_bits(words: Array, bit_count: int) -> Array:
    return np.unpackbits(words.view(np.uint8), axis=1, count=bit_count, bitorder="little")


def sample_shots(compiled: CompiledConfiguration, seed: int, shot_count: int) -> list[Array]:
    with tempfile.TemporaryDirectory() as name:
        compiled.write_programs(Path(name))
        records, _, _ = run_batch(Path(name), seed, shot_count)
        readout = map_arrays(Path(name, "readout.bin"))
    return [
        unpack_bits(extract_samples(readout, records, shot_count, k), get_bit_count(readout, k))
        for k in ("detectors", "observables")
    ]


def build_model(compiled: CompiledConfiguration, name: str, detectors: str) -> dict[str, Array]:
    options = DecoderOptions(detectors=detectors if DEFAULT_OPTIONS[name] else None)
    circuit = compiled.plan.evaluation.distributed.circuit
    export = partial(compiled.export, should_order_faults=False)
    return build_decoder_model(name, circuit, export, compiled.circuit, options=options)


def load_product_decoder(model: dict[str, Array], observable_count: int) -> Decode:
    predict, nodes = load_decoder(model, observable_count), model["node_detectors"]
    return lambda events: unpack_bits(
        predict(convert_to_words(pack_bits(events[:, nodes]), len(nodes))), observable_count
    )


def analyze_export(text: str, detectors: Array) -> stim.DetectorErrorModel:
    lines, kept = text.split("\n"), set(detectors.tolist())
    for detector, index in enumerate([i for i, line in enumerate(lines) if line[:8] == "DETECTOR"]):
        lines[index] *= detector in kept
    return stim.Circuit("\n".join(lines)).detector_error_model(approximate_disjoint_errors=True)


def build_fault_matrix(model: stim.DetectorErrorModel):
    """Return a CSR matrix with each fault's detectors and observables, and its probability."""
    faults = [fault for fault in model.flattened() if fault.type == "error"]
    detector_count = model.num_detectors
    matrix = scipy.sparse.lil_matrix((len(faults), detector_count + model.num_observables))
    for row, fault in enumerate(faults):
        for target in fault.targets_copy():
            matrix[row, target.val + detector_count * target.is_logical_observable_id()] = 1
    return matrix.tocsr().astype(np.uint8), [fault.args_copy()[0] for fault in faults]


def load_library(name: str, model: stim.DetectorErrorModel) -> Decode:
    """Call a library as its own documentation does, with qpunet's default options."""
    options = {key: value for key, value in DEFAULT_OPTIONS[name].items() if key != "detectors"}
    if name == "chromobius":
        import chromobius

        predict = chromobius.compile_decoder_for_dem(model).predict_obs_flips_from_dets_bit_packed
        return lambda events: unpack_bits(predict(pack_bits(events)), model.num_observables)
    if name == "tesseract":
        from tesseract_decoder import tesseract, utils

        orders = utils.build_det_orders(model, options.pop("num_det_orders"))
        decoder = tesseract.TesseractConfig(model, det_orders=orders, **options).compile_decoder()
        return lambda events: decoder.decode_batch(events != 0)
    faults, priors = build_fault_matrix(model)
    matrix = faults.T.tocsr()
    checks, observables = matrix[: model.num_detectors], matrix[model.num_detectors :]
    if name == "relay-bp":
        import relay_bp

        decoder = relay_bp.RelayDecoderF32(checks, np.array(priors), **options)
    else:
        import ldpc

        if name == "bposd":
            options["osd_method"] = "osd_cs" if len(faults) <= 8192 else "osd_e"
        decoder_class = ldpc.BpOsdDecoder if name == "bposd" else ldpc.BpLsdDecoder
        decoder = decoder_class(checks, error_channel=priors, **options)
    return lambda events: np.array([observables @ decoder.decode(row) & 1 for row in events])


def measure_decoder(decode: Decode, events: Array, flips: Array, limit_s: float):
    """Return whether each decoded shot failed, and the CPU time."""
    failures, shot_count, step, start_s = [], 0, 1, time.process_time()
    while shot_count < len(events) and time.process_time() - start_s < limit_s:
        shots = slice(shot_count, shot_count + step)
        failures.append((decode(events[shots]) != flips[shots]).any(axis=1))
        shot_count += step
        shot_s = (time.process_time() - start_s) / shot_count
        step = max(min(2 * step, int(_MAX_STEP_S / shot_s)), 1)
    return np.concatenate(failures), time.process_time() - start_s


def run_case(case: str, options: argparse.Namespace) -> None:
    compiled = compile_case(case)
    events, flips = sample_shots(compiled, options.seed, options.shots)
    load_product_decoder(compiled.decoder_model, flips.shape[1])(events[:16])  # Loads the kernels.
    for row in ["auto auto qpunet", *options.rows]:
        name, detectors, source = row.split()
        row_events, predicted_s = events, None
        if name == "chromobius" and case not in ("color-5", "color-9"):
            continue
        if source == "qpunet":
            model = build_model(compiled, name, detectors)
            decode = load_product_decoder(model, flips.shape[1])
            predicted_s = estimate_decoder_cost(model).shot_s
        else:
            kept = np.arange(events.shape[1])
            if detectors == "connected":
                kept = build_model(compiled, name, detectors)["node_detectors"]
            decode = load_library(
                name, analyze_export(compiled.export(should_order_faults=False), kept)
            )
            row_events = np.ascontiguousarray(events[:, kept])
        failures, cpu_s = measure_decoder(decode, row_events, flips, options.seconds)
        if name == "auto":
            auto_failures, events = failures, events[: len(failures)]
        result = {
            "case": case,
            "decoder": row,
            "shots": len(failures),
            "errors": int(failures.sum()),
            "auto_errors": int(auto_failures[: len(failures)].sum()),
            "cpu_s": cpu_s,
            "predicted_cpu_s": predicted_s and predicted_s * len(failures),
        }
        with options.output.open("a") as file:
            print(json.dumps(result), file=file)


def summarize_results(paths: list[Path]) -> None:
    rows = pd.concat(pd.read_json(path, lines=True) for path in paths)
    table = rows.groupby(["case", "decoder"]).sum(min_count=1)
    for column, seconds in (("ms", "cpu_s"), ("predicted_ms", "predicted_cpu_s")):
        table[column] = 1e3 * table.pop(seconds) / table["shots"]
    print(table.to_string(float_format="{:.3g}".format, na_rep=""))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("summarize").add_argument("paths", nargs="+", type=Path)
    run = commands.add_parser("run")
    run.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    run.add_argument("--rows", nargs="*", default=ROWS, help='such as "bposd all qpunet"')
    run.add_argument("--seed", type=int, default=0)
    run.add_argument("--shots", type=int, default=20_000)
    run.add_argument("--seconds", type=float, default=20, help="CPU time for each row")
    run.add_argument("--output", type=Path, required=True, help="gets one JSON line a row")
    options = parser.parse_args()
    if options.command == "summarize":
        summarize_results(options.paths)
    else:
        for case in options.cases:
            run_case(case, options)


if __name__ == "__main__":
    main()
