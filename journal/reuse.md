# Running identical work once

## Problem

The reference sweep's 300 configurations had 246 distinct programs, and raising `shots` ran everything again. The
ledger kept only each configuration's sums and batch digests, from which no other configuration can be assembled.

## Options

Only the last was built. The others failed on paper.

| Design | Verdict |
|---|---|
| One configuration follows another and takes its final sums | Its first result waits for another user's share, and a cancellation needs a handover. |
| A commit updates all identical configurations | One entry's cost is unbounded, on the loop that sends heartbeats. |
| Keep every batch for good | 4.3 KB a reference batch: 14 times the ledger, which is verified at every start. |
| Keep ended configurations' sums for good, and the latest 128 MiB of batches | Chosen. |

A reused batch goes through the same code as a committed one, into the configuration's own rows. So `max_errors`,
digests and cancellation need no special case. Sums contain maxima, which cannot be subtracted, so the sums without the short
last batch are stored too. The scheduler leases a batch to one identical configuration at a time, and the others then copy it.

Batches alone were not enough: a reference plan's search takes 25 CPU seconds, and a rebuild a fraction of that. So plans are
found by a digest of the compiler's input, and a configuration whose batches all exist compiles nothing. Both digests include the source
code, because the engine version covers shots but not a decoder's ties. They are in the plan, not the submission, whose
fingerprint must survive an upgrade.

## Results

`benchmarks/traffic/top_up.py --distances 5 11 21 31 --cores 3`, one run on a busy machine: CPU seconds of all processes,
with a restart between the runs.

| Distance | 1,000,000 shots | Then 1,100,000 | Then 1,000,000 again |
|--:|--:|--:|--:|
| 5 | 2.3 | 0.6 (25%) | 0.1 |
| 11 | 15.5 | 1.3 (8.7%) | 0.1 |
| 21 | 119.9 | 11.5 (9.6%) | 0.1 |
| 31 | 383.3 | 36.8 (9.6%) | under 0.1 |

Distance 5 misses the target of 20%. Its short last batch has 213,568 shots, and runs again.

The cost for every host, on synthetic reference-size batches: applying one takes 94 us instead of 58, and its part of a
checkpoint 110 us instead of 6. That was not measured on 128 hosts. A finished configuration keeps 21.8 KB instead of 18.8.

## Reuse disarmed the fault tests

The fault workload repeated six configurations, so after a few seconds no node would have run a batch, and every check would have
passed. New seeds would need new expected results for every sweep. Instead each group of three sweeps postselects another subset of
24 empty detectors, which changes the programs and no count. Tests that compared two runs on one cluster now compare with a
single process.

## Estimates

An estimate's runs are leased like batches and stored under the plan's reuse key, so identical configurations and tighter
precisions share them. They start after the sampling, because the cross-check needs final counts to be deterministic.

The stop decision could have run inside the state machine. Replaying a log under another SciPy or another rule could then
give hosts different states. The leader appends its decision instead, and results show only what is appended.

`python -m faults run random-3 --seed 11 --seconds 120`: 133 faults and no violation in 5,974 replies, whose results included
1,396 with reused shots and 1,259 with runs of an estimate. The checker finds the planted `wrong-reuse` and `repeated-run`.
