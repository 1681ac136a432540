"""Whether a decoder has an error floor at low noise, against Tesseract on Stim's error model.

    python -m benchmarks.decoding.error_floor faults
    python -m benchmarks.decoding.error_floor rates --noise 0.0005 --shots 1000000

`faults` decodes every single fault, and random chains of two to four nearby faults. `rates` decodes
Stim's shots. A cell has the mispredictions, and in brackets the avoidable ones: Tesseract predicts
correctly, and the decoder's prediction is no tie. Above `--checks` mispredictions that is scaled
from a sample.
"""

import argparse
import functools
import itertools
import re
from functools import partial

import numpy as np
import stim
from tesseract_decoder import tesseract, utils

from benchmarks.decoding.hypergraph_decoders import (
    Decode,
    build_fault_matrix,
    compile_cut,
    load_product_decoder,
)
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.models import (
    add_lookup_tables,
    build_decoder_model,
    get_decoder_name,
)
from qpunet.support.arrays import Array

FAMILIES = {
    "cnot": ("surface_code:transversal_cnot_x", 2, (5, 7, 9)),
    "color": ("color_code:memory_z", 3, (5, 7, 9, 13)),
    "color-xyz": ("color_code:memory_xyz", 4, (5, 9, 13)),
    "bicycle": ("bicycle_code:memory_z", 3, (6, 10, 12)),
    "surgery": ("surface_code:lattice_surgery_x", None, (3, 5, 7)),
    "honeycomb": ("honeycomb_code:memory_x", 4, (3, 4, 6)),
    "y-noise": ("surface_code:rotated_memory_x", 4, (3, 5, 7)),
}
"""The generator, its rounds (None for the distance) and its distances."""

_LINK_NOISE_RATIO = 10
_TIE_WEIGHT = 0.25
"""In nats. Built-in decoders round the weight of each fault to 1/16."""
_CHUNK_SHOTS = 10_000


class Problem:
    """A circuit under the baseline plan, with Stim's error model of its export."""

    def __init__(self, family: str, distance: int, qpu_count: int, noise: float) -> None:
        generator, rounds, _ = FAMILIES[family]
        text = generate_circuit_text(generator, distance, rounds or distance, noise)
        if family == "y-noise":
            text = re.sub("DEPOLARIZE[12]", "Y_ERROR", text)
        self._compiled = compile_cut(text, qpu_count, 1 - _LINK_NOISE_RATIO * noise, "6000 s")
        export = stim.Circuit(self._compiled.export(should_order_faults=False))
        self.model = export.detector_error_model(approximate_disjoint_errors=True).flattened()
        self._detector_count = self.model.num_detectors
        self._faults, self._probabilities = build_fault_matrix(self.model)

    def load_decoder(self, name: str) -> tuple[str, Decode]:
        """Return the decoder that `name` resolves to, and its function."""
        compiled = self._compiled
        circuit = compiled.plan.evaluation.distributed.circuit
        export = partial(compiled.export, should_order_faults=False)
        model = build_decoder_model(name, circuit, export, compiled.circuit)
        decode = load_product_decoder(add_lookup_tables(model), self.model.num_observables)
        return get_decoder_name(model), decode

    def sample_chains(self, fault_count: int, shot_count: int, seed: int = 0) -> Array:
        """Return the detectors and then the observables of chains, or of every single fault.

        A chain's next fault shares a detector with the last one, or with one of its neighbours.
        """
        if fault_count == 1:
            return self._faults.toarray()
        rng, detectors = np.random.default_rng(seed), self._faults[:, : self._detector_count]
        weights = np.sqrt(self._probabilities) * (detectors.getnnz(axis=1) > 0)
        neighbours = detectors.T.multiply(weights).tocsr()

        def draw_neighbours(faults: Array) -> Array:
            return draw_columns(rng, neighbours, draw_columns(rng, detectors, faults))

        faults = rng.choice(len(weights), shot_count, p=weights / weights.sum())
        targets = self._faults[faults]
        for _ in range(fault_count - 1):
            faults = draw_neighbours(faults)
            faults = np.where(rng.random(shot_count) < 0.5, faults, draw_neighbours(faults))
            targets += self._faults[faults]
        return targets.toarray() & 1

    def list_mispredictions(self, decode: Decode, targets: Array) -> list[tuple[Array, Array]]:
        """Return the targets and the predicted flips of each mispredicted shot."""
        events, flips = np.hsplit(targets, [self._detector_count])
        predictions = decode(events)
        is_wrong = (predictions != flips).any(axis=1)
        return list(zip(targets[is_wrong] != 0, predictions[is_wrong] != 0, strict=True))

    def is_avoidable(self, targets: Array, prediction: Array) -> bool:
        """Return whether Tesseract corrects a shot, with an error likelier than `prediction`'s."""
        search, constrained_search = self._searches
        events, flips = np.split(targets, [self._detector_count])
        faults = search.decode_to_errors(events)
        if search.low_confidence_flag or any(search.get_observables_from_errors(faults) != flips):
            return False
        alternative = constrained_search.decode_to_errors(np.append(events, prediction))
        excess = constrained_search.cost_from_errors(alternative) - search.cost_from_errors(faults)
        return constrained_search.low_confidence_flag or excess > _TIE_WEIGHT

    @functools.cached_property
    def _searches(self) -> list:
        """Tesseract for the model, and for the model with each observable as a detector."""
        offset = self._detector_count
        text = re.sub(r"L(\d+)", lambda match: f"D{offset + int(match[1])}", str(self.model))
        constrained = stim.DetectorErrorModel(text.replace("logical_observable", "detector"))
        return [
            tesseract.TesseractConfig(
                model, det_beam=12, det_orders=utils.build_det_orders(model, 2, seed=0)
            ).compile_decoder()
            for model in (self.model, constrained)
        ]


def draw_columns(rng: np.random.Generator, matrix, rows: Array) -> Array:
    """Return a random column of each of `rows` of a CSR matrix, in proportion to its entry."""
    sums = np.append(0, np.cumsum(matrix.data, dtype=np.float64))
    starts, ends = matrix.indptr[rows], matrix.indptr[rows + 1]
    entries = np.searchsorted(sums, rng.uniform(sums[starts], sums[ends]), side="right") - 1
    return matrix.indices[np.minimum(entries, ends - 1)]


def sample_chunks(problem: Problem, fault_count: int | None, options: argparse.Namespace):
    """Yield the targets of chains of `fault_count` faults, or of Stim's shots if it is None."""
    sampler = problem.model.compile_sampler(seed=options.seed)
    for index in range(1 if fault_count == 1 else options.shots // _CHUNK_SHOTS):
        if fault_count:
            yield problem.sample_chains(fault_count, _CHUNK_SHOTS, options.seed << 32 | index)
        else:
            yield np.hstack(sampler.sample(_CHUNK_SHOTS)[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("faults", "rates"))
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--qpus", nargs="+", type=int, default=[1, 3])
    parser.add_argument("--decoder", default="auto")
    parser.add_argument("--noise", type=float, default=2e-4)
    parser.add_argument("--shots", type=int, default=50_000)
    parser.add_argument("--checks", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for family, qpu_count in itertools.product(options.families, options.qpus):
        for distance in FAMILIES[family][2]:
            problem, cells = Problem(family, distance, qpu_count, options.noise), []
            name, decode = problem.load_decoder(options.decoder)
            for fault_count in (1, 2, 3, 4) if options.command == "faults" else (None,):
                chunks = sample_chunks(problem, fault_count, options)
                shots = [s for chunk in chunks for s in problem.list_mispredictions(decode, chunk)]
                verdicts = [problem.is_avoidable(*shot) for shot in shots[: options.checks]]
                cells.append(f"{len(shots)} ({np.mean(verdicts or 0) * len(shots):.0f})")
            print("", family, qpu_count, distance, name, *cells, "", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
