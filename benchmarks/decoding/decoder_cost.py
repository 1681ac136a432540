"""Checks and refits the power laws of `qpunet.decoding.cost` on random uncut circuits.

python -m benchmarks.decoding.decoder_cost --seed 1 --circuits 80 --workers 4
"""

import argparse
import itertools
import random
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pandas as pd
import stim

from benchmarks.decoding.hypergraph_decoders import load_product_decoder, measure_decoder
from qpunet.circuit import codes
from qpunet.circuit.parser import parse_circuit
from qpunet.decoding.cost import count_entries, estimate_decoder_cost
from qpunet.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, DecoderOptions

_MATCHERS = ["matching", "pymatching", "pymatching-correlated"]
_HYPERGRAPH_DECODERS = ["bp-ensemble", "bposd", "bplsd", "relay-bp", "tesseract"]


def draw_circuit(rng: random.Random) -> tuple[str, list[str]]:
    """Return a circuit and the decoders that suit it."""
    noise = 10 ** rng.uniform(-3.4, -1.9)
    distance, rounds = rng.choice([3, 5, 7, 9]), rng.choice([2, 4, 8, 12])
    if rng.random() < 0.25:
        code = codes.build_surface_code(distance)
        return codes.generate_transversal_cnot(code, rounds // 2, noise), _HYPERGRAPH_DECODERS
    code, names = rng.choice(
        [
            (codes.build_bicycle_code(rng.choice([6, 12])), _HYPERGRAPH_DECODERS),
            (codes.build_color_code(distance), [*_HYPERGRAPH_DECODERS, "chromobius"]),
            (codes.build_surface_code(2 * distance + 1), _MATCHERS),
        ]
    )
    return codes.generate_code_memory(code, rounds, noise), names


def measure_circuit(seed: str) -> list[dict]:
    text, names = draw_circuit(random.Random(seed))
    sampler = stim.Circuit(text).compile_detector_sampler(seed=0)
    events, flips = sampler.sample(8000, separate_observables=True)
    rows = []
    for name in names:
        options = DecoderOptions(detectors="auto" if DEFAULT_OPTIONS[name] else None)
        model = build_decoder_model(name, parse_circuit(text), lambda: text, options=options)
        decode = load_product_decoder(add_lookup_tables(model), flips.shape[1])
        if name in (*_MATCHERS, "bp-ensemble"):
            decode(events[-64:])  # Loads the kernels.
        failures, cpu_s = measure_decoder(decode, events, flips, 0.7)
        rows.append(
            {
                "decoder": name,
                "entries": count_entries(model),
                "defects": model["defect_count"][0],
                "shot_s": cpu_s / len(failures),
                "predicted_s": estimate_decoder_cost(model).shot_s,
            }
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the current laws are fitted to 0")
    parser.add_argument("--circuits", type=int, default=80)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as pool:
        results = pool.map(
            measure_circuit, [f"{options.seed} {i}" for i in range(options.circuits)]
        )
    for name, rows in pd.DataFrame(itertools.chain(*results)).groupby("decoder"):
        sizes = np.log(np.maximum(rows[["entries", "defects"]], 1))
        times = np.log(rows["shot_s"] / np.minimum(rows["defects"], 1))
        law = np.linalg.lstsq(np.column_stack((np.ones(len(rows)), sizes)), times)[0]
        ratios = np.percentile(rows["shot_s"] / rows["predicted_s"], [0, 10, 50, 90, 100])
        print(
            f"{name}: {len(rows)} circuits, fit ({np.exp(law[0]):.2g}, {law[1]:.2f}, {law[2]:.2f}),"
            f" measured / predicted at 0, 10, 50, 90 and 100%: {ratios.round(2).tolist()}"
        )


if __name__ == "__main__":
    main()
