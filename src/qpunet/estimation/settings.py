"""Chooses where splitting starts and how large a run is, from a pilot with a fixed seed.

Runs never adapt to their own shots, which would bias them. Seconds are predicted, never measured,
so that all machines choose alike.
"""

from typing import NamedTuple

import numpy as np

from qpunet.decoding.cost import estimate_decoder_cost
from qpunet.decoding.models import get_decoder_name
from qpunet.errors import RefusalError
from qpunet.estimation.random_numbers import compute_log, draw_integers
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.shots import Noise, Shots, change_shots

MAX_RUN_S = 60.0
"""A model whose smallest run would take longer is refused."""
_MIN_RUN_S = 0.4
_MIN_PARTICLE_COUNT, _MAX_PARTICLE_COUNT = 8, 128
_PILOT_KEY = 0
_PILOT_FAILURE_COUNT = 8
_PILOT_SHOT_COUNT = 128
_MAX_PILOT_SHOT_COUNT = 1 << 15
_LEVEL_LOG_RATIO = 1.2
_DECODES_PER_LEVEL = 14
_PLUGIN_SHOT_S = 1e-3
"""A plug-in's speed is unknown. This figure gives it the smallest runs, and rarely a refusal."""
# CPU seconds for each fault of a shot, beside `estimate_decoder_cost`.
_DECODE_S_PER_FAULT, _SWEEP_S_PER_FAULT = 4e-7, 2e-5


class RunSettings(NamedTuple):
    """The sizes of every run of one configuration.

    Attributes:
        start_scale: the noise scale at which failing shots are sampled directly.
        level_factor: the ratio of the scales of consecutive levels, below 1.
        particle_count: the number of failing shots that splitting keeps.
        start_failure_count: the number of failing shots to sample at `start_scale`.
        max_start_count: the most shots that are sampled to find them.
        planted_count: the number of shots with a planted path, in each of two halves.
        timeline_move_count: the moves of each shot's timeline at each level.
    """

    start_scale: float
    level_factor: float
    particle_count: int
    start_failure_count: int
    max_start_count: int
    planted_count: int
    timeline_move_count: int


def can_move_single_faults(sampler: Sampler) -> bool:
    """Return whether the decoder is a minimum-weight matching that sees every shot."""
    is_matching = get_decoder_name(sampler.decoder_model) in ("matching", "pymatching")
    return is_matching and sampler.model.node_count > 0 and not sampler.has_postselection


def choose_settings(sampler: Sampler) -> RunSettings:
    """Run the pilot.

    Raises:
        RefusalError: no noise scale gives failing shots, or the decoder is too slow.
    """
    sampler.restart(_PILOT_KEY)
    cost = estimate_decoder_cost(sampler.decoder_model)
    decoder_s = _PLUGIN_SHOT_S if cost.is_upper_bound else cost.shot_s
    _check_run_seconds(sampler, decoder_s * _MIN_PARTICLE_COUNT * _DECODES_PER_LEVEL)
    shot_count = min(int(0.1 / (decoder_s + 1e-9)) + 8, _PILOT_SHOT_COUNT)
    while (pilot := _raise_noise(sampler, shot_count)) is None:
        shot_count *= 16
        if not sampler.has_discards:
            raise RefusalError("no shot fails at any noise scale, so the rate is probably 0")
        if shot_count > _MAX_PILOT_SHOT_COUNT or shot_count * decoder_s > 1:
            raise RefusalError(
                "nearly every shot is discarded at the noise that failures need; "
                "postselect fewer detectors"
            )
    noise, failures = pilot
    parents = failures.select(draw_integers(sampler.generator, 64, failures.shot_count))
    scales = (noise.scale, 0.9 * noise.scale, 0.9 * noise.scale)
    survivors = sampler.find_failures(change_shots(sampler.generator, noise, parents, scales))
    exponent = max(compute_log((int(survivors.sum()) + 1) / 65) / compute_log(0.9), 3.0)
    level_count = compute_log(noise.scale) * exponent / _LEVEL_LOG_RATIO

    fault_count = noise.total + 2
    decode_s = decoder_s + _DECODE_S_PER_FAULT * fault_count
    level_s = _DECODES_PER_LEVEL * decode_s
    if can_move_single_faults(sampler):
        level_s = _SWEEP_S_PER_FAULT * fault_count
    particle_s = level_count * level_s + shot_count * decode_s
    _check_run_seconds(sampler, decoder_s / decode_s * particle_s * _MIN_PARTICLE_COUNT)
    particle_count = min(
        max(int(_MIN_RUN_S / particle_s), _MIN_PARTICLE_COUNT), _MAX_PARTICLE_COUNT
    )
    return RunSettings(
        noise.scale,
        1 - _LEVEL_LOG_RATIO / exponent,
        particle_count,
        2 * particle_count,
        32 * shot_count * particle_count,
        min(max(int(_MIN_RUN_S / 16 / decode_s), 128), 4096),
        min(int(level_s / 2 / (1e-9 * sampler.timeline_sampler.size + 2e-6)) + 1, 32),
    )


def _check_run_seconds(sampler: Sampler, seconds: float) -> None:
    if seconds > MAX_RUN_S:
        raise RefusalError(
            f'decoder "{get_decoder_name(sampler.decoder_model)}" would take at least '
            f"{seconds:,.0f} s for each run, and the limit is {MAX_RUN_S:g} s; use a faster decoder"
        )


def _raise_noise(sampler: Sampler, shot_count: int) -> tuple[Noise, Shots] | None:
    """Sample at rising scales until enough shots have failed. Returns None if none ever do."""
    noise = sampler.build_noise(1.0)
    max_total = sampler.build_noise(1e30).total
    failures = sampler.draw_shots(noise, 0)
    while True:
        shots = sampler.draw_shots(noise, shot_count)
        is_kept, is_failing = sampler.classify_shots(shots)
        failures = Shots.from_parts([failures, shots.select(np.flatnonzero(is_failing))])
        if failures.shot_count >= _PILOT_FAILURE_COUNT:
            return noise, failures
        if noise.total >= 0.9 * max_total or not is_kept.any():
            return None
        is_sparse = noise.total * shot_count < 1
        noise = sampler.build_noise(noise.scale * (2.0 if is_sparse else 1.025))
