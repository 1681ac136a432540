"""Stim's generated memory experiments, as text."""

import re

import stim

from qpunet.circuit import limits
from qpunet.errors import InvalidInputError

_PLACEHOLDER = 0.125
"""Stim prints six digits, so the text is generated with this probability and then edited."""
_NOISE_ARGUMENT = re.compile(rf"(DEPOLARIZE[12]|_ERROR)\({re.escape(str(_PLACEHOLDER))}\)")
_MAX_DISTANCES = {
    "repetition_code:": 25_000,
    "surface_code:rotated_": 158,
    "surface_code:unrotated_": 112,
    "color_code:": 209,
}
"""The largest codes within `limits.MAX_QUBIT_COUNT`, by the start of the generator's name."""


def generate_circuit_text(generator: str, distance: int, rounds: int, noise: float) -> str:
    """Return the text of `stim.Circuit.generated`, with `noise` in full precision.

    `noise` sets `after_clifford_depolarization`, `before_measure_flip_probability` and
    `after_reset_flip_probability`.

    Raises:
        InvalidInputError: Stim rejects a value, or the circuit would exceed a limit.
    """
    for key, value, minimum, maximum in (
        ("distance", distance, 2, _MAX_DISTANCES.get(generator.partition("memory")[0], distance)),
        ("rounds", rounds, 1, limits.MAX_EXPANDED_SIZE),
        ("noise", noise, 0, 1),
    ):
        if not minimum <= value <= maximum:
            raise InvalidInputError(
                f"circuit.{key} = {value!r}: expected a value from {minimum} to {maximum:,}"
            )
    probability = _PLACEHOLDER if noise else 0
    try:
        circuit = stim.Circuit.generated(
            generator,
            distance=distance,
            rounds=rounds,
            after_clifford_depolarization=probability,
            before_measure_flip_probability=probability,
            after_reset_flip_probability=probability,
        )
    except ValueError as error:
        raise InvalidInputError(
            f"circuit.generator = {generator!r} with distance = {distance} and rounds = {rounds}: "
            + " ".join(str(error).split())
        ) from error
    return _NOISE_ARGUMENT.sub(rf"\1({float(noise)!r})", str(circuit)) + "\n"
