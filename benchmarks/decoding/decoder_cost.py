"""Checks the decoders' advertised CPU times on random circuits, half of them cut.

python -m benchmarks.decoding.decoder_cost --seed 1 --circuits 120 --workers 4
"""

import argparse
import itertools
import random
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import stim

from benchmarks.decoding.hypergraph_decoders import compile_cut, pack_bits
from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.cost import count_entries, estimate_decoder_cost
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.simulation.decoding.timing import time_shots
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, DecoderOptions

_MATCHERS = ["matching", "matching-correlated", "pymatching", "pymatching-correlated"]
_HYPERGRAPH_DECODERS = ["bp-ensemble", "bposd", "bplsd", "relay-bp", "tesseract"]
_SHOT_COUNT = 4096


def draw_circuit(rng: random.Random) -> tuple[str, list[str]]:
    """Return a circuit and the decoders that suit it."""
    noise = 10 ** rng.uniform(-3.4, -2.2)
    distance, rounds = rng.choice([3, 5, 7, 9]), rng.choice([2, 4, 8, 12])
    family = rng.choice(["memory", "memory", "surgery", "cnot", "bicycle", "color"])
    if family == "memory":
        distance = rng.randrange(5, 32, 2)
        generator, rounds = "surface_code:rotated_memory_x", rng.randint(distance // 2, distance)
        return generate_circuit_text(generator, distance, rounds, noise), _MATCHERS
    if family == "surgery":
        generator = "surface_code:lattice_surgery_x"
        return generate_circuit_text(generator, distance + 2, rounds, noise), _MATCHERS
    if family == "cnot":
        code = codes.build_surface_code(distance)
        return codes.generate_transversal_cnot(code, rounds // 2, noise), _HYPERGRAPH_DECODERS
    if family == "bicycle":
        code = codes.build_bicycle_code(rng.choice([6, 12]))
        return codes.generate_code_memory(code, rounds, noise), _HYPERGRAPH_DECODERS
    text = codes.generate_code_memory(codes.build_color_code(distance), rounds, noise)
    return text, [*_HYPERGRAPH_DECODERS, "chromobius"]


def measure_circuit(seed: str) -> list[dict]:
    rng = random.Random(seed)
    text, names = draw_circuit(rng)
    if is_cut := rng.random() < 0.5:
        qpu_count = max(stim.Circuit(text).num_qubits // 50, 2)
        fidelity = rng.uniform(0.95 if names is _MATCHERS else 0.985, 0.999)
        text = compile_cut(text, qpu_count, fidelity, "600 s").export(should_order_faults=False)
    sampler = stim.Circuit(text).compile_detector_sampler(seed=0)
    events, flips = sampler.sample(_SHOT_COUNT, separate_observables=True)
    rows, circuit = [], parse_circuit(text)
    for name in names:
        options = DecoderOptions(detectors="auto" if DEFAULT_OPTIONS[name] else None)
        model = build_decoder_model(name, circuit, lambda: text, options=options)
        predict = load_decoder(add_lookup_tables(model), flips.shape[1])
        nodes = model["node_detectors"]
        syndromes = convert_to_words(pack_bits(events.take(nodes, axis=1)), len(nodes))
        if name in (*_MATCHERS, "bp-ensemble"):
            predict(syndromes[np.argsort(events.sum(axis=1))[-16:]])  # Loads the kernels.
        predicted_s = estimate_decoder_cost(model).shot_s
        rows.append(
            {
                "seed": seed,
                "is_cut": is_cut,
                "decoder": name,
                "entries": count_entries(model),
                "nodes": len(nodes),
                "defects": model["defect_count"][0],
                "shot_s": time_shots(predict, syndromes),
                "predicted_s": predicted_s,
            }
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the current laws are fitted to 0")
    parser.add_argument("--circuits", type=int, default=120)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--output", type=Path, help="a CSV file for the measurements")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as pool:
        results = pool.map(
            measure_circuit, [f"{options.seed} {i}" for i in range(options.circuits)]
        )
    table = pd.DataFrame(itertools.chain(*results))
    table["ratio"] = table["shot_s"] / table["predicted_s"]
    if options.output:
        table.to_csv(options.output, index=False)
    print("Measured / predicted at 0, 10, 50, 90 and 100%, for shots of at least 2 us")
    for name, rows in table[table["shot_s"] >= 2e-6].groupby("decoder"):
        ratios = np.percentile(rows["ratio"], [0, 10, 50, 90, 100])
        print(f"{name}: {len(rows)} circuits, {ratios.round(2)}")


if __name__ == "__main__":
    main()
