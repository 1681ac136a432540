"""Measures a plan with Stim and PyMatching, independently of the planner's own objective."""

import pymatching
import stim


def sample_error_rate(compiled, shot_count=50_000):
    """Return the logical error rate of the exported distributed circuit."""
    circuit = stim.Circuit(compiled.export())
    model = circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    matching, sampler = pymatching.Matching(model), circuit.compile_detector_sampler(seed=0)
    error_count = sampled_count = 0
    while error_count < 1000 and sampled_count < shot_count:
        detectors, observables = sampler.sample(5000, separate_observables=True)
        error_count += (matching.decode_batch(detectors) != observables).any(axis=1).sum()
        sampled_count += 5000
    return error_count / sampled_count
