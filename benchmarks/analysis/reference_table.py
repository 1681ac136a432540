"""Prints the results of the reference sweep as a compact CSV table.

qpunet results SWEEP_ID --format json > results.json
python -m benchmarks.analysis.reference_table results.json > reference-sweep.csv
"""

import argparse
import csv
import json
import sys
from pathlib import Path
from typing import Any

from benchmarks.support.cluster_runs import get_shot_cpu_s

COUNT_FIELDS = ("committed_shots", "errors", "used_qpu_count", "ebits_per_shot")


def build_row(result: dict[str, Any], swept_keys: list[str]) -> dict[str, Any]:
    row = {key: result["parameters"][key] for key in swept_keys} | {"state": result["state"]}
    if not result["committed_shots"]:
        return row
    estimate = result["estimate"] or {}
    low, high = estimate.get("confidence_interval") or (None, None)
    rates = {
        "predicted_error_rate": result["predicted_error_rate"],
        "estimated_error_rate": estimate.get("logical_error_rate"),
        "estimate_low": low,
        "estimate_high": high,
    }
    return {
        **row,
        **{name: round(result[name]) for name in COUNT_FIELDS},
        "mean_duration_s": f"{result['mean_duration_s']:.3f}",
        "mean_pair_fidelity": f"{result['mean_pair_fidelity']:.4f}",
        **{name: "" if rate is None else f"{rate:.2e}" for name, rate in rates.items()},
        "cpu_us_per_shot": round(1e6 * get_shot_cpu_s(result)),
        "outcome_digest": result["outcome_digest"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("results", type=Path)
    document = json.loads(parser.parse_args().results.read_text())
    rows = [build_row(result, document["swept_keys"]) for result in document["configurations"]]
    writer = csv.DictWriter(sys.stdout, list(max(rows, key=len)), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main()
