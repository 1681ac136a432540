"""Measures a plan with Stim and PyMatching, independently of the planner's own objective."""

import numpy as np
import pymatching
import stim


def compute_optimal_failure_rate(compiled):
    """Return the exact failure rate of maximum-likelihood decoding of Stim's error model."""
    model = stim.Circuit(compiled.export()).detector_error_model(approximate_disjoint_errors=True)
    states = np.arange(2 << model.num_detectors)
    probabilities = (states == 0) * 1.0
    for error in (item for item in model.flattened() if item.type == "error"):
        mask = sum(2 << t.val if t.is_relative_detector_id() else 1 for t in error.targets_copy())
        probabilities += error.args_copy()[0] * (probabilities[states ^ mask] - probabilities)
    return probabilities.reshape(-1, 2).min(axis=1).sum()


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
