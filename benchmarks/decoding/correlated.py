"""The errors and CPU time of `matching-correlated` and its alternatives, on the same new shots.

    python -m benchmarks.decoding.correlated --seed 7 [CASE ...]

The decoders take turns on slices of Stim's shots of the exported circuit. A time is the median
over the slices. A slow decoder stops after `--seconds`, and the errors of `matching-correlated` in
its shots follow in brackets.
"""

import argparse
import time

import numpy as np
import stim

from benchmarks.decoding.hypergraph_decoders import compile_cut, pack_bits, unpack_bits
from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.decoding.packed_rows import convert_to_words

NAME = "matching-correlated"
_SLICE_SHOT_COUNT = 512


def generate_memory(distance: int, rounds: int) -> str:
    return generate_circuit_text("surface_code:rotated_memory_x", distance, rounds, 0.001)


def generate_erasures(distance: int) -> str:
    code = codes.build_surface_code(distance)
    return codes.generate_code_memory(code, distance, 0.001, erasure=0.015)


CASES = {
    "memory-11": (lambda: generate_memory(11, 11), 6, 0.92),
    "memory-21": (lambda: generate_memory(21, 21), 20, 0.93),
    "reference-0.93": (lambda: generate_memory(31, 54), 64, 0.93),
    "reference-0.95": (lambda: generate_memory(31, 54), 64, 0.95),
    "reference-0.99": (lambda: generate_memory(31, 54), 40, 0.99),
    "surgery-11": (
        lambda: generate_circuit_text("surface_code:lattice_surgery_x", 11, 11, 0.001),
        12,
        0.95,
    ),
    "erasure-11": (lambda: generate_erasures(11), 6, 0.95),
    "erasure-21": (lambda: generate_erasures(21), 20, 0.95),
}
"""The circuit, the number of QPUs and the links' fidelity, under the baseline plan."""


def run_case(case: str, options: argparse.Namespace) -> None:
    generate, qpu_count, fidelity = CASES[case]
    text = compile_cut(generate(), qpu_count, fidelity, "60 s").export(should_order_faults=False)
    circuit, sampler = (
        parse_circuit(text),
        stim.Circuit(text).compile_detector_sampler(seed=options.seed),
    )
    models = {name: build_decoder_model(name, circuit) for name in (NAME, *options.decoders)}
    count = len(circuit.observables)
    decoders = {name: load_decoder(add_lookup_tables(m), count) for name, m in models.items()}
    errors, seconds = {name: [] for name in models}, {name: [] for name in models}
    for _ in range(options.shots // _SLICE_SHOT_COUNT):
        events, flips = sampler.sample(_SLICE_SHOT_COUNT, separate_observables=True)
        for name, predict in decoders.items():
            if name == NAME or sum(seconds[name][1:]) < options.seconds:
                nodes = models[name]["node_detectors"]
                syndromes = convert_to_words(pack_bits(events.take(nodes, axis=1)), len(nodes))
                start_s = time.process_time()
                predictions = predict(syndromes)
                seconds[name].append(time.process_time() - start_s)
                errors[name].append((unpack_bits(predictions, count) != flips).any(axis=1).sum())
    for name, counts in errors.items():
        shot_us = 1e6 * np.median(seconds[name]) / _SLICE_SHOT_COUNT
        print(
            f"{case} | {name} | {len(counts) * _SLICE_SHOT_COUNT} shots | "
            f"{sum(counts)} errors ({sum(errors[NAME][: len(counts)])}) | {shot_us:.1f} us",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--decoders", nargs="+", default=["matching", "pymatching-correlated"])
    parser.add_argument("--shots", type=int, default=16_384)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=7)
    options = parser.parse_args()
    for case in options.cases:
        run_case(case, options)


if __name__ == "__main__":
    main()
