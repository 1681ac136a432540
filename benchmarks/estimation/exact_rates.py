"""Circuits whose logical error rates are known exactly."""

import functools
import itertools
import math
import time

import numpy as np
import stim
from scipy.stats import poisson

from qpunet.simulation.decoding.decoders import load_decoder

_SUCCESS, _ATTEMPT_S = 0.05, 1e-3
_ATTEMPTS = np.arange(8000)


def compute_majority_failure(distance, probability):
    """A tie fails half of the time, whichever way the decoder breaks it."""
    return sum(
        math.comb(distance, count)
        * probability**count
        * (1 - probability) ** (distance - count)
        / (1 + (2 * count == distance))
        for count in range((distance + 1) // 2, distance + 1)
    )


def build_repetition_codes(*codes, has_one_observable=False, is_ring=False):
    """Return Stim text and its rate, for codes (distance, flip probability) with ideal readout.

    A ring has no boundary. With `has_one_observable`, that is the product of all the codes' own.
    """
    lines, start, rate = [], 0, 0.0
    for index, (distance, probability) in enumerate(codes):
        qubits = " ".join(map(str, range(start, start + distance)))
        records = [f"rec[{offset}]" for offset in (*range(-distance, 0), *[-distance] * is_ring)]
        lines += [
            f"X_ERROR({probability!r}) {qubits}",
            f"M {qubits}",
            *(f"DETECTOR {first} {second}" for first, second in itertools.pairwise(records)),
            f"OBSERVABLE_INCLUDE({0 if has_one_observable else index}) {records[distance // 2]}",
        ]
        start += distance
        failure = compute_majority_failure(distance, probability)
        rate += failure * (1 - (1 + has_one_observable) * rate)
    return "\n".join(lines), rate


def compute_attempt_probabilities(pair_count, hop_count, has_cutoff):
    """Return the distribution of the attempts for `pair_count` consecutive pairs.

    With `has_cutoff`, there are two hops, and a stored pair expires after one attempt.
    """
    one_pair = np.diff((1 - (1 - _SUCCESS) ** _ATTEMPTS) ** hop_count, prepend=0)
    if hop_count == 1:  # The difference has no precision below 1e-16.
        one_pair[1:] = _SUCCESS * (1 - _SUCCESS) ** _ATTEMPTS[:-1]
    empty, stored, failure = 1.0, 0.0, 1 - _SUCCESS
    for attempt_count in _ATTEMPTS[1:] if has_cutoff else ():
        one_pair[attempt_count] = (empty * _SUCCESS + stored) * _SUCCESS
        empty, stored = (empty * failure + stored) * failure, empty * 2 * _SUCCESS * failure
    return functools.reduce(
        lambda first, second: np.convolve(first, second)[: len(_ATTEMPTS)], [one_pair] * pair_count
    )


def _build_dephasing_code(lines, distance, t2, hop_count, has_cutoff):
    """Return Stim text that ends with the readout of qubits 2 and up, and sweep-file sections."""
    lines = [*lines, "MX " + " ".join(map(str, range(2, distance + 2)))]
    lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, distance)]
    operations = ("one_qubit_gate", "two_qubit_gate", "measurement", "reset")
    return "\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"]), {
        "network": {
            "qpu_count": hop_count + 1,
            "topology": "line",
            "comm_qubits": min(hop_count, 2),
        },
        "link": {
            "fidelity": 1,
            "memory_t2": "inf",
            "cutoff": _ATTEMPT_S if has_cutoff else "inf",
            "success_probability": _SUCCESS,
            "attempt_time": _ATTEMPT_S,
        },
        "qpu": {"t2": t2, "protocol_error": 0, **{f"{name}_time": 0 for name in operations}},
        "plan": {
            "partition": [hop_count] + [0] * (distance + 1),
            "remote_gate": "gate",
        },
    }


def build_waiting_code(distance, t2, pair_count=1, hop_count=1, has_cutoff=False):
    """Return Stim text, sweep-file sections and the rate of a code that dephases while it waits.

    It waits for `pair_count` consecutive pairs, each over `hop_count` links. Long waits cause
    nearly all failures, so the rate is far above that for the mean wait.
    """
    data = " ".join(map(str, range(2, distance + 2)))
    barrier = f"I[barrier] 0 1 {data}"
    lines = [f"RX {data}", barrier, *["CX 0 1", "H 0 1", barrier] * pair_count]
    failures = compute_majority_failure(distance, -np.expm1(-_ATTEMPTS * _ATTEMPT_S / t2) / 2)
    rate = compute_attempt_probabilities(pair_count, hop_count, has_cutoff) @ failures
    return *_build_dephasing_code(lines, distance, t2, hop_count, has_cutoff), rate


def build_late_code(distance, t2, delay_s, idle_s, pair_count=1, hop_count=1, has_cutoff=False):
    """Like `build_waiting_code`, but the code is prepared `delay_s` after the first request.

    So it waits only for late pairs, and then for `idle_s`. A link's pair takes 20 ms on average.
    """
    data = " ".join(map(str, range(2, distance + 2)))
    lines = [f"I[barrier] 0 1 {data}", *["CX 0 1", "H 0 1"] * pair_count]
    lines += [f"I[delay={delay_s}s] {data}", f"RX {data}", f"I[barrier] 1 {data}"]
    lines += [f"I[delay={idle_s * 1e6:f}us] {data}"] * (idle_s > 0)
    waits = np.maximum(_ATTEMPTS * _ATTEMPT_S - delay_s, 0) + idle_s
    failures = compute_majority_failure(distance, -np.expm1(-waits / t2) / 2)
    rate = compute_attempt_probabilities(pair_count, hop_count, has_cutoff) @ failures
    return *_build_dephasing_code(lines, distance, t2, hop_count, has_cutoff), rate


def list_faults(text, decoder_model):
    """Return the probabilities of Stim's error model, and its nodes and observables as bit rows."""
    model = stim.Circuit(text).detector_error_model().flattened()
    errors = [line for line in model if line.type == "error"]
    detector_count = model.num_detectors  # Stim counts them again at each access.
    bits = np.zeros((len(errors), detector_count + model.num_observables), np.uint8)
    for row, error in zip(bits, errors, strict=True):
        for target in error.targets_copy():
            row[target.val + detector_count * target.is_logical_observable_id()] = 1
    sections = bits[:, decoder_model["node_detectors"]], bits[:, detector_count:]
    bits = np.hstack([np.pad(part, [(0, 0), (0, -part.shape[1] % 64)]) for part in sections])
    rows = np.ascontiguousarray(np.packbits(bits, axis=1, bitorder="little")).view(np.uint64)
    return np.array([error.args_copy()[0] for error in errors]), rows, model.num_observables


def enumerate_error_rate(text, decoder_model):
    """Decode every syndrome that a small circuit can have. Another may have no matching."""
    values, rows, observable_count = list_faults(text, decoder_model)
    node_count = len(decoder_model["node_detectors"])
    outcomes = np.arange(1 << node_count + observable_count, dtype=np.uint64)
    probabilities = (outcomes == 0) * 1.0
    for value, (nodes, observables) in zip(values, rows, strict=True):
        mask = nodes | observables << node_count
        probabilities += value * (probabilities[outcomes ^ mask] - probabilities)
    is_possible = probabilities.reshape(-1, 1 << node_count).any(axis=0)
    syndromes = outcomes[: 1 << node_count][is_possible, None]
    predictions = load_decoder(decoder_model, observable_count)(syndromes)
    probabilities[syndromes | predictions << node_count] = 0
    return probabilities.sum()


def enumerate_pair_rate(text, decoder_model):
    """Decode every fault and every pair. That is the rate if larger sets are negligible."""
    values, rows, observable_count = list_faults(text, decoder_model)
    predict, rate = load_decoder(decoder_model, observable_count), 0.0
    odds, rows = np.append(1, values / (1 - values)), np.vstack((rows[:1] * 0, rows))
    for index in range(1, len(rows)):
        pairs = rows[:index] ^ rows[index]
        rate += odds[index] * (odds[:index] @ (predict(pairs[:, :-1].copy())[:, 0] != pairs[:, -1]))
    return rate * np.prod(1 - values)


def sample_stratified_rate(texts, decoder_model, shot_count=math.inf, seconds=math.inf):
    """Return the rate with the noise of two circuits, and its relative standard error.

    The probability of each pair of fault counts is exact, and its share of failures is sampled. So
    the result leaves out a pair of counts of which too few shots fail.
    """
    models = [list_faults(text, decoder_model) for text in texts]
    predict, generator = load_decoder(decoder_model, models[0][2]), np.random.default_rng(0)
    intensities = [-np.log1p(-2 * model[0]) / 2 for model in models]
    means = [values.sum() for values in intensities]
    counts = np.array([*itertools.product(*(range(int(3 * mean) + 8) for mean in means))])
    weights = poisson.pmf(counts, means).prod(axis=1)
    errors, shots, stop = np.zeros(len(counts)), np.zeros(len(counts)), time.thread_time() + seconds
    combination_counts = np.power([float(len(values)) for values in intensities], counts).prod(
        axis=1
    )
    for step in itertools.count():
        rate = weights @ (errors / np.maximum(shots, 1))
        if time.thread_time() > stop or shots.sum() > shot_count:
            break
        # Every second step looks for the first failure of some counts.
        is_open = (errors == 0) & (shots < 8 * combination_counts) & (weights > shots * rate / 100)
        gains = is_open * np.minimum(weights, 1e3 * rate + 1e-12) / (shots + 1)
        if errors.any() and (step % 2 or gains.max() < rate / 1000):
            gains = weights * np.sqrt(errors) / (shots + 1) ** 1.5
        index, rows = gains.argmax(), 0
        for model, values, count in zip(models, intensities, counts[index], strict=True):
            faults = generator.choice(len(values), (count, 512), p=values / values.sum())
            rows = rows ^ np.bitwise_xor.reduce(model[1][faults], axis=0)
        errors[index] += (predict(rows[:, :-1].copy())[:, 0] != rows[:, -1]).sum()
        shots[index] += 512
    return rate, math.sqrt(np.square(weights / np.maximum(shots, 1)) @ errors) / rate
