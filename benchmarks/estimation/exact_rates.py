"""Circuits whose logical error rates are known exactly."""

import functools
import itertools
import math

import numpy as np
import stim

from qpunet.decoding.decoders import load_decoder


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


def build_waiting_code(distance, t2, pair_count=1, hop_count=1):
    """Return Stim text, sweep-file sections and the rate of a code that dephases while it waits.

    It waits for `pair_count` consecutive pairs, each over `hop_count` links. Long waits cause
    nearly all failures, so the rate is far above that for the mean wait.
    """
    data, success, attempt_s = " ".join(map(str, range(2, distance + 2))), 0.05, 1e-3
    barrier = f"I[barrier] 0 1 {data}"
    lines = [f"RX {data}", barrier, *["CX 0 1", "H 0 1", barrier] * pair_count, f"MX {data}"]
    lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, distance)]
    operations = ("one_qubit_gate", "two_qubit_gate", "measurement", "reset")
    sections = {
        "network": {
            "qpu_count": hop_count + 1,
            "topology": "line",
            "comm_qubits": min(hop_count, 2),
        },
        "link": {
            "fidelity": 1,
            "memory_t2": "inf",
            "cutoff": "inf",
            "success_probability": success,
            "attempt_time": attempt_s,
        },
        "qpu": {"t2": t2, "protocol_error": 0, **{f"{name}_time": 0 for name in operations}},
        "plan": {
            "partition": [hop_count] + [0] * (distance + 1),
            "remote_gate": "gate",
        },
    }
    attempts = np.arange(2000)
    one_pair = np.diff((1 - (1 - success) ** attempts) ** hop_count, prepend=0)
    probabilities = functools.reduce(np.convolve, [one_pair] * pair_count)[: len(attempts)]
    failures = compute_majority_failure(distance, -np.expm1(-attempts * attempt_s / t2) / 2)
    return "\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"]), sections, probabilities @ failures


def enumerate_error_rate(compiled, decoder_model):
    """Decode every syndrome of a configuration with one observable and no waiting noise.

    The probabilities come from Stim's error model of the export.
    """
    nodes = decoder_model["node_detectors"].tolist()
    bits = {f"D{node}": 1 << index for index, node in enumerate(nodes)} | {"L0": 1 << len(nodes)}
    outcomes = np.arange(2 << len(nodes), dtype=np.uint64)
    probabilities = (outcomes == 0) * 1.0
    for line in stim.Circuit(compiled.export()).detector_error_model().flattened():
        if line.type == "error":
            mask = sum(bits.get(str(target), 0) for target in line.targets_copy())
            probabilities += line.args_copy()[0] * (probabilities[outcomes ^ mask] - probabilities)
    syndromes = outcomes[: bits["L0"], None]
    return probabilities[
        syndromes | (1 - load_decoder(decoder_model, 1)(syndromes)) * bits["L0"]
    ].sum()
