"""Checks estimates against exact rates and direct sampling, and measures their cost.

    python -m benchmarks.estimation.estimator SUITE --indices 0:210 --processes 32 >> rows.jsonl
    python -m benchmarks.estimation.estimator summary < rows.jsonl

Each index is an independent single-core job that prints one JSON line. Indices beyond a suite's
cases repeat them with other random streams, and the summary pools their sampled shots.

    exact      17 closed forms and enumerations
    sampled    70 small cases, each sampled directly for --seconds
    large      the reference circuit at each --fidelity, sampled directly for --seconds
    hidden     7 sets of surface codes, in which raised noise hides the smaller one's failures
    hyperedges small codes with random rare faults, drawn anew for each index, and enumerated
    chains     32 kinds of case with rare hyperedges, drawn anew for each index, each sampled by
               fault counts for --seconds
    pairs      hidden codes at very low noise, drawn anew for each index, with all pairs decoded
    reference  the 300 configurations of the reference sweep
"""

import argparse
import collections
import json
import math
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from benchmarks.estimation import estimator_cases as cases
from benchmarks.estimation.chain_cases import draw_chain_case, draw_enumerable_case, draw_pair_case
from benchmarks.estimation.exact_rates import (
    enumerate_error_rate,
    enumerate_pair_rate,
    sample_stratified_rate,
)
from qpunet import Sweep
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.pipeline.compilation import compile_configuration, write_decoder_file
from qpunet.spec.rates import compute_confidence_interval
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import compile_text

_MAX_ERROR_COUNT = 1000


def measure_estimate(compiled, directory, key):
    start = time.thread_time()
    try:
        estimator = create_estimator(compiled, directory)
    except RefusalError as error:
        return {"state": "refused", "reason": str(error), "cpu_s": time.thread_time() - start}
    pilot_s = time.thread_time() - start
    estimate, runs = finish_estimate(estimator, key)
    return {
        **estimate,
        "cpu_s": round(time.thread_time() - start, 2),
        "pilot_s": round(pilot_s, 2),
        "path_share": sum(run.path_rate for run in runs) / sum(run.rate for run in runs),
        "predicted_error_rate": compiled.summary["predicted_error_rate"],
        "fault_count": sum(compiled.summary["expected_faults"].values()),
    }


def sample_directly(compiled, directory, key, seconds):
    """Run the simulator itself."""
    if not (directory / "decoder.bin").exists():
        write_decoder_file(compiled.build_decoder_model(), directory)
    compiled.write_programs(directory)
    tallier = Tallier(map_arrays(directory / "readout.bin"), map_arrays(directory / "decoder.bin"))
    stop, error_count, shot_count = time.thread_time() + seconds, 0, 0
    batch_size = min(compiled.batch_size, 1 << 16)
    while error_count < _MAX_ERROR_COUNT and time.thread_time() < stop:
        records = run_batch(directory, derive_batch_key(key, shot_count), batch_size)[0]
        error_count += tallier.tally(records, batch_size).errors
        shot_count += batch_size
    return {"errors": error_count, "shots": shot_count}


def find_noise_strength(compile_case, target_rate, directory):
    """Return a compiled case near `target_rate`, by the secant method on single runs."""
    strength, slope, previous = 0.3, 3.0, None
    for _ in range(6):
        compiled = compile_case(strength)
        error = math.log(create_estimator(compiled, directory).execute_run(0, 0).rate / target_rate)
        if abs(error) < 0.4:
            break
        if previous:
            slope = min(max((error - previous[1]) / math.log(strength / previous[0]), 1), 6)
        previous, strength = (strength, error), float(f"{strength * math.exp(-error / slope):.3g}")
    return compiled


def run_job(options, index):
    key = derive_batch_key(options.seed, index)
    with tempfile.TemporaryDirectory() as directory_name:
        directory, row = Path(directory_name), {"suite": options.suite, "index": index}
        if options.suite == "exact":
            exact = list(cases.list_exact_cases().items())
            name, (text, sections, row["exact_rate"]) = exact[index % len(exact)]
            compiled = compile_text(text, sections)
        elif options.suite == "sampled":
            name, rate, compile_case = cases.draw_sampled_case(
                options.seed, index % cases.SAMPLED_CASE_COUNT
            )
            compiled = find_noise_strength(compile_case, rate, directory)
        elif options.suite == "large":
            fidelity = options.fidelity[index % len(options.fidelity)]
            name, compiled = (
                f"fidelity {fidelity}",
                cases.compile_large_case(options.seed, fidelity),
            )
        elif options.suite == "hidden":
            distances = ((25,), (11,), (15,), (19,), (25, 11), (25, 15), (25, 19))[index % 7]
            name, compiled = f"distances {distances}", cases.compile_patches(distances)
        elif options.suite == "hyperedges":
            name, text = draw_enumerable_case(options.seed, index)
            compiled, row["exact_rate"] = compile_text(text, cases.UNCUT), None
        elif options.suite == "pairs":
            name, text, hidden_text = draw_pair_case(options.seed, index)
            compiled = compile_text(text, cases.UNCUT)
        elif options.suite == "chains":
            name, text, *texts = draw_chain_case(options.seed, index)
            # One hyperedge can make "auto" choose a decoder that is slow on so large a code.
            decoder = "matching" if name.startswith("surface 17") else "auto"
            compiled = compile_text(text, cases.UNCUT, {"decoder": decoder})
        else:
            sweep = Sweep.from_file(Path(__file__).parents[2] / "examples" / "reference_sweep.toml")
            name, compiled = f"#{index}", compile_configuration(sweep.configurations[index], None)
        row["name"] = name
        if not options.no_estimate:
            row |= measure_estimate(compiled, directory, key)
        if row.get("exact_rate", 0) is None:
            row["exact_rate"] = enumerate_error_rate(
                compiled.export(should_order_faults=False), map_arrays(directory / "decoder.bin")
            )
        if options.suite == "pairs":
            decoder_model = map_arrays(directory / "decoder.bin")
            row["exact_rate"] = enumerate_pair_rate(hidden_text, decoder_model)
        if options.suite == "chains" and row.get("confidence_interval"):
            row["exact_rate"], row["relative_error"] = sample_stratified_rate(
                texts, map_arrays(directory / "decoder.bin"), seconds=options.seconds
            )
        if options.suite in ("sampled", "large") and options.seconds:
            row |= sample_directly(compiled, directory, key, options.seconds)
    return row


def compare_case(rows):
    """Print one case, and return each estimate's ratio and whether it covers the expected rate.

    A sampled rate is uncertain itself, so the second test of coverage adds its error in quadrature.
    """
    errors, shots = (sum(row.get(name, 0) for row in rows) for name in ("errors", "shots"))
    rows = [row for row in rows if row.get("confidence_interval")]
    if not rows:
        return []
    expected, comparisons = rows[0].get("exact_rate"), []
    margin = 1.96 * rows[0].get("relative_error", 0)
    if errors:
        low, high = compute_confidence_interval(errors, shots)
        expected, margin = errors / shots, math.log(high / low) / 2
    for row in rows if expected else ():
        ratio = row["logical_error_rate"] / expected
        width = math.log(row["confidence_interval"][1] / row["logical_error_rate"])
        distance = abs(math.log(ratio))
        comparisons.append((ratio, distance <= width, distance <= math.hypot(width, margin)))
    rate, cpu_s, run_count, path_share = (
        statistics.fmean(row[name] for row in rows)
        for name in ("logical_error_rate", "cpu_s", "run_count", "path_share")
    )
    print(
        f"{rows[0]['name']:42} {rate:.2e} {cpu_s:6.1f} s {run_count:4.0f} runs",
        f"{path_share:4.0%} planted",
        f"expected {expected:.2e} ratio {rate / expected:.3f}" if expected else "",
        f"({errors:,} errors in {shots:,} shots)" if shots else "",
    )
    return comparisons


def print_summary(rows):
    suites = collections.defaultdict(lambda: collections.defaultdict(list))
    for row in sorted(rows, key=lambda row: row["index"]):
        suites[row["suite"]][row["name"]].append(row)
    for suite, groups in suites.items():
        comparisons = [item for group in groups.values() for item in compare_case(group)]
        members = [row for group in groups.values() for row in group if "state" in row]
        states = collections.Counter(row["state"] for row in members)
        print(
            f"{suite}: {len(groups)} cases, {dict(states)},",
            f"{sum(row['cpu_s'] for row in members) / 3600:.2f} core-hours",
        )
        if comparisons:
            ratio, covered, consistent = map(statistics.fmean, zip(*comparisons, strict=True))
            print(
                f"mean ratio {ratio:.3f}; {covered:.1%} cover, {consistent:.1%} with sampling error"
            )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "suite",
        choices=(
            "exact",
            "sampled",
            "large",
            "hidden",
            "hyperedges",
            "chains",
            "pairs",
            "reference",
            "summary",
        ),
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--indices", default="0:1", help="START:STOP[:STEP]")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--fidelity", type=float, nargs="+", default=[0.9792])
    parser.add_argument("--no-estimate", action="store_true", help="only sample directly")
    options = parser.parse_args()
    if options.suite == "summary":
        print_summary([json.loads(line) for line in sys.stdin])
        return
    with ProcessPoolExecutor(options.processes) as pool:
        indices = range(*map(int, options.indices.split(":")))
        jobs = {pool.submit(run_job, options, index): index for index in indices}
        for job in as_completed(jobs):
            if error := job.exception():
                print(f"index {jobs[job]}: {error!r}", file=sys.stderr)
            else:
                print(json.dumps(job.result()), flush=True)
    sys.exit(any(job.exception() for job in jobs))


if __name__ == "__main__":
    main()
