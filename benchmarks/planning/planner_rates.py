"""Plans a case of the planner's benchmarks, and measures each plan's logical error rate."""

import contextlib
import itertools
import math
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from qpunet.simulation.circuit.limits import MAX_QUBIT_COUNT
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.pipeline.compilation import (
    CompiledConfiguration,
    compile_configuration,
    write_decoder_file,
)
from qpunet.simulation.pipeline.estimation_file import write_estimation_file
from qpunet.spec.configuration import Configuration, hash_circuit_text
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError

Sections = dict[str, Any]

DEFAULT, OWN_PARTITION, EARLIER = "default", "own partition", "earlier release"
"""Names of variants. The second starts from the partition that the first has found."""
HIGH_EFFORT = "effort 10"

SIGNIFICANCE = 3.0
"""Standard deviations."""

_MAX_BATCH_BITS = 1 << 28
_MIN_SAMPLED_ERRORS = 60
_MIN_RUN_COUNT = 6


class Case(NamedTuple):
    """A circuit in each basis, a network, and by name the further sections of each variant.

    `target` is the number of pairs, the seconds or the gain that the benchmark judges the case by.
    The earlier release gets `earlier_texts` instead of `texts`, if there are any.
    With `seeks_best`, a variant that is clearly worse than the default is not measured precisely.
    With a `min_error_count`, every other rate is sampled until it has that many errors.
    """

    name: str
    texts: list[str]
    sections: Sections
    variants: dict[str, Sections]
    target: float = 0
    earlier_texts: Sequence[str] = ()
    seeks_best: bool = False
    min_error_count: int = 0


class Limits(NamedTuple):
    """The work for one plan in one basis. With no seconds, no rate is measured.

    Attributes:
        rival: sampling stops once the rate is clearly twice this one.
        negligible_deviation: a standard deviation that the other basis makes irrelevant.
        min_error_count: as in `Case`. It overrides `max_seconds`.
    """

    max_errors: int
    max_seconds: float
    rival: "Rate | None" = None
    negligible_deviation: float = 0
    min_error_count: int = 0


class Rate(NamedTuple):
    """A logical error rate with its standard deviation."""

    value: float
    deviation: float
    is_estimated: bool = False

    def __str__(self) -> str:
        if not self.value:
            return "-"
        return f"{'~' * self.is_estimated}{self.value:.2e} ±{self.deviation / self.value:.0%}"

    def exceeds_multiple(self, other: "Rate", factor: float) -> bool:
        """Return whether this rate is significantly above `factor` times `other`."""
        deviation = math.hypot(self.deviation / self.value, other.deviation / other.value)
        return math.log(self.value / other.value / factor) > SIGNIFICANCE * deviation


def add_rates(rates: Sequence[Rate]) -> Rate:
    deviation = math.hypot(*(rate.deviation for rate in rates))
    return Rate(sum(rate.value for rate in rates), deviation, any(r.is_estimated for r in rates))


class Measurement(NamedTuple):
    """One variant of a case: its rate in each basis, and the largest of each other figure."""

    rates: list[Rate]
    ebits: float
    duration_s: float
    planning_s: float
    peak_gibibytes: float
    objective: float
    wall_s: float = 0

    @property
    def rate(self) -> Rate:
        return add_rates(self.rates)


def compile_text(
    text: str, *layers: Sections, cache_directory: Path | None = None, thread_count: int = 1
) -> CompiledConfiguration:
    """Plan `text`. Later `layers` of sweep-file sections override single keys of earlier ones."""
    settings: Sections = {"circuit": {"digest": hash_circuit_text(text), "name": "benchmark"}}
    for layer in layers:
        for name, value in layer.items():
            settings[name] = settings.get(name, {}) | value if isinstance(value, dict) else value
    return compile_configuration(
        Configuration.model_validate(settings), text, cache_directory, thread_count=thread_count
    )


def _sample_rate(compiled: CompiledConfiguration, directory: Path, limits: Limits) -> Rate | None:
    """Sample until a limit is reached. Return None once an estimate is clearly more precise."""
    tallier = Tallier(*(map_arrays(directory / name) for name in ("readout.bin", "decoder.bin")))
    max_batch_size = min(_MAX_BATCH_BITS // compiled.circuit.record_count, 1 << 16)
    can_estimate = get_decoder_name(compiled.decoder_model) == "matching"
    can_estimate &= not limits.min_error_count
    times = [time.process_time()]
    error_count = shot_count = 0
    while True:
        batch_size = min(max(shot_count // 4, 64), max_batch_size)
        key = derive_batch_key(compiled.stream_key, shot_count)
        error_count += tallier.tally(run_batch(directory, key, batch_size)[0], batch_size).errors
        shot_count += batch_size
        value = max(error_count, 0.5) / shot_count
        rate = Rate(value, math.sqrt(value * (1 - value) / shot_count))
        is_beaten = error_count and limits.rival and rate.exceeds_multiple(limits.rival, 2)
        if is_beaten or max(rate.deviation, 3 / shot_count) < limits.negligible_deviation:
            return rate
        times.append(time.process_time())
        # The slowest batch does not count, because it may have compiled kernels.
        slowest_s = max(end - start for start, end in itertools.pairwise(times))
        used_fraction = (times[-1] - times[0] - slowest_s) / limits.max_seconds
        can_converge = 3 * used_fraction / shot_count < limits.negligible_deviation
        if (
            can_estimate
            and not can_converge
            and error_count + 10 < _MIN_SAMPLED_ERRORS * min(used_fraction, 1)
        ):
            return None
        if error_count >= (limits.min_error_count if used_fraction > 1 else limits.max_errors):
            return rate


def _estimate_rate(compiled: CompiledConfiguration, directory: Path, limits: Limits) -> Rate:
    deadline = time.process_time() + limits.max_seconds
    write_estimation_file(compiled, directory)
    estimator, runs = Estimator(directory), []
    while True:
        runs.append(estimator.execute_run(compiled.stream_key, len(runs)))
        values = [run.rate for run in runs]
        variance = statistics.variance(values) if values[1:] else values[0] ** 2
        variance = max(variance, statistics.mean(run.variance for run in runs))
        rate = Rate(statistics.mean(values), math.sqrt(variance / len(runs)), True)
        is_negligible = 30 * rate.value < limits.negligible_deviation
        is_done = (
            rate.deviation**2 * limits.max_errors < rate.value**2 or time.process_time() > deadline
        )
        if is_negligible or (is_done and len(runs) >= _MIN_RUN_COUNT):
            return rate


def measure_rate(compiled: CompiledConfiguration, limits: Limits) -> Rate:
    """Sample, or estimate if sampling would see few errors and the decoder is the fast matcher."""
    with tempfile.TemporaryDirectory() as name:
        compiled.write_programs(Path(name))
        write_decoder_file(compiled.build_decoder_model(), Path(name))
        rate = _sample_rate(compiled, Path(name), limits)
        return rate or _estimate_rate(compiled, Path(name), limits)


def _compile_earlier_plan(text: str, sections: Sections, command: str) -> CompiledConfiguration:
    """Return the circuit that another release's `command` exports, on one noiseless QPU.

    Its waits are at their means, which understates a rate by up to about 1.2 times.
    """
    keys = (f"{name}.{k} = {v!r}" for name, table in sections.items() for k, v in table.items())
    with tempfile.TemporaryDirectory() as name:
        Path(name, "circuit.stim").write_text(text, "utf-8")
        Path(name, "sweep.toml").write_text("\n".join(['circuit = "circuit.stim"', *keys]), "utf-8")
        export = subprocess.check_output([command, "export", Path(name, "sweep.toml")], text=True)
    network = {"qpu_count": 1, "data_qubits": MAX_QUBIT_COUNT}
    plan = {"partition": "contiguous", "remote_gate": "gate", "objective": "ebits"}
    return compile_text(
        export, {"network": network, "plan": plan, "qpu": {"t2": math.inf}, "decoder": "matching"}
    )


def measure_case(case: Case, limits: Limits, thread_count: int = 1) -> dict[str, Measurement]:
    """Return the measurement of each variant that is not refused."""
    limits = limits._replace(min_error_count=case.min_error_count)
    results: dict[str, Measurement] = {}
    rates_by_digest: dict[str, Rate] = {}
    partitions: dict[str, Sections] = {}

    def measure_basis(name: str, text: str, measured: list[Measurement]) -> Measurement:
        sections = partitions.get(text, {}) if name == OWN_PARTITION else case.variants[name]
        start, wall_start = time.process_time(), time.monotonic()
        if name == EARLIER:
            compiled = _compile_earlier_plan(text, case.sections, sections["command"])
        else:
            compiled = compile_text(
                text,
                case.sections,
                sections,
                cache_directory=Path(cache_name),
                thread_count=thread_count,
            )
        compiled.build_outputs()
        wall_s = time.monotonic() - wall_start
        digest, summary = compiled.program_digest, compiled.summary
        planning_s, pilot, rates = time.process_time() - start, compiled.plan.evaluation.pilot, []
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
        if name == DEFAULT and OWN_PARTITION in case.variants:
            partitions[text] = {"plan": {"partition": summary["partition"]}}
        if limits.max_seconds:
            if digest not in rates_by_digest:
                has_rival = case.seeks_best and DEFAULT in results
                rival = results[DEFAULT].rate if has_rival else None
                deviation = add_rates([item.rate for item in measured]).deviation / 2
                basis_limits = limits._replace(rival=rival, negligible_deviation=deviation)
                rates_by_digest[digest] = measure_rate(compiled, basis_limits)
            rates.append(rates_by_digest[digest])
        return Measurement(
            rates,
            float(pilot.ebits_per_shot),
            float(pilot.mean_duration_s),
            planning_s,
            peak,
            next((row["objective"] or 0.0 for row in summary["alternatives"]), 0.0),
            wall_s,
        )

    with tempfile.TemporaryDirectory() as cache_name:
        for name in case.variants:
            with contextlib.suppress(RefusalError):
                measured: list[Measurement] = []
                for text in (name == EARLIER and case.earlier_texts) or case.texts:
                    measured.append(measure_basis(name, text, measured))
                rates, *figures = zip(*measured, strict=True)
                results[name] = Measurement(list(itertools.chain(*rates)), *map(max, figures))
    return results
