"""The experiments that `circuit.generator` names, as Stim text."""

import re

import stim

from qpunet.simulation.circuit import alternation, codes, css_codes, limits
from qpunet.simulation.circuit.honeycomb import generate_honeycomb_memory
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.support.errors import InvalidInputError

_PLACEHOLDER = 0.125
"""Stim prints six digits, so the text is generated with this probability and then edited."""
_NOISE_ARGUMENT = re.compile(rf"(DEPOLARIZE[12]|_ERROR)\({re.escape(str(_PLACEHOLDER))}\)")
_MAX_DISTANCES = {
    "repetition_code:memory": 25_000,
    "surface_code:rotated_memory": 158,
    "surface_code:unrotated_memory": 112,
    "surface_code:transversal_cnot": 111,
    "surface_code:lattice_surgery": 111,
    "color_code:memory_xyz": 209,
    "color_code:memory": 181,
    "toric_code:memory": 111,
    "honeycomb_code:memory": 91,
}
"""The largest codes within `limits.MAX_QUBIT_COUNT`, by the generator's name without its basis."""
_MEMORY_CODES = {
    "bicycle_code:memory": css_codes.build_bicycle_code,
    "color_code:memory": css_codes.build_color_code,
    "toric_code:memory": css_codes.build_toric_code,
}


def _generate_stim_memory(generator: str, distance: int, rounds: int, noise: float) -> str:
    """Return the text of `stim.Circuit.generated`, with `noise` in full precision."""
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


def _split_basis(generator: str) -> tuple[str, str]:
    has_basis = generator.endswith(("_x", "_z"))
    return (generator[:-2], generator[-1].upper()) if has_basis else (generator, "")


def list_distances(generator: str, low: int, high: int) -> list[int]:
    """Return the distances of `generator` from `low` to `high`, which are both valid."""
    if generator.startswith("bicycle_code"):
        return [distance for distance in css_codes.BICYCLE_CODES if low <= distance <= high]
    return list(range(low, high + 1, 2 if generator.startswith("color_code") else 1))


def _check_values(experiment: str, distance: int, rounds: int, noise: float) -> None:
    if experiment == "bicycle_code:memory" and distance not in css_codes.BICYCLE_CODES:
        raise InvalidInputError(
            f"circuit.distance = {distance}: the published bicycle codes have the distances "
            + ", ".join(map(str, css_codes.BICYCLE_CODES))
        )
    for key, value, minimum, maximum in (
        ("distance", distance, 2, _MAX_DISTANCES.get(experiment, distance)),
        ("rounds", rounds, 1, limits.MAX_EXPANDED_SIZE),
        ("noise", noise, 0, 1),
    ):
        if not minimum <= value <= maximum:
            raise InvalidInputError(
                f"circuit.{key} = {value!r}: expected a value from {minimum} to {maximum:,}"
            )
    if experiment == "color_code:memory" and distance % 2 == 0:
        raise InvalidInputError(f"circuit.distance = {distance}: a color code's distance is odd")


def _generate_experiment(generator: str, distance: int, rounds: int, noise: float) -> str:
    experiment, basis = _split_basis(generator)
    if build_code := _MEMORY_CODES.get(experiment):
        return codes.generate_code_memory(build_code(distance), rounds, noise, basis=basis)
    if experiment == "surface_code:transversal_cnot":
        code = css_codes.build_surface_code(distance)
        return codes.generate_transversal_cnot(code, rounds, noise, basis=basis)
    if experiment == "surface_code:lattice_surgery":
        return codes.generate_lattice_surgery(distance, rounds, noise, basis=basis)
    if experiment == "honeycomb_code:memory":
        return generate_honeycomb_memory(distance, rounds, noise, basis=basis)
    return _generate_stim_memory(generator, distance, rounds, noise)


def generate_circuit_text(
    generator: str,
    distance: int,
    rounds: int,
    noise: float,
    noise_model: str = "standard",
    alternate_rounds: bool = False,
) -> str:
    """Return the Stim text of a `[circuit]` table with a generator.

    Raises:
        InvalidInputError: a value is out of range, or the circuit would exceed a limit.
    """
    _check_values(_split_basis(generator)[0], distance, rounds, noise)
    is_standard = noise_model == "standard"
    text = _generate_experiment(generator, distance, rounds, noise if is_standard else 0)
    if noise and not is_standard:
        text = add_noise(text, noise, noise_model)
    return alternation.alternate_rounds(text) if alternate_rounds else text
