"""Recomputes batches that `record_cluster backlog` listed, without a cluster, and compares digests.

python -m benchmarks.cluster.check_digests users.jsonl
"""

import argparse
import multiprocessing
import random
import sys
from functools import partial
from pathlib import Path

from benchmarks.cluster.summarize_records import Record, read_records
from faults.expected_results import compute_expected_results
from qpunet import Sweep


def compare_digests(record: Record, batch_count: int) -> list[bool]:
    """Plan the configuration again, and compare those of its first batches that were committed."""
    configuration = Sweep(record["settings"]).configurations[record["index"]]
    committed = [batch for batch in record["batches"] if batch["batch"] < batch_count]
    batch_count = max((batch["batch"] + 1 for batch in committed), default=0)
    expected = compute_expected_results(configuration, None, batch_count).batches or []
    return [batch["digest"] == expected[batch["batch"]].digest for batch in committed]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("records", type=Path)
    parser.add_argument("--configurations", type=int, default=24, help="drawn at random")
    parser.add_argument("--batches", type=int, default=3, help="of each configuration")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    records = [record for record in read_records(options.records) if record["kind"] == "batches"]
    records = random.sample(records, min(options.configurations, len(records)))
    with multiprocessing.get_context("spawn").Pool(options.processes) as pool:
        results = pool.map(partial(compare_digests, batch_count=options.batches), records, 1)
    matches = [is_equal for result in results for is_equal in result]
    print(f"{sum(matches)} of {len(matches)} batches of {len(records)} configurations are equal")
    sys.exit(not (matches and all(matches)))


if __name__ == "__main__":
    main()
