# A faulty worker committed wrong counts, and reuse kept them

Found by earlier fault runs and by a model tester, whose proxy changed the reports of an admitted worker. The
configuration completed with 0 errors instead of 473, and a second user got the same by reuse. When a later result
refuted such a batch, the configuration failed, even a completed one, and its reusers kept the wrong counts. A plan that
only its worker could use failed the configuration once it had shots.

## Cause

Hosts checked only the form of results. The ledger keeps sums, so it could not take a batch back, and its only answer
to a contradiction was to fail the one configuration that the entry named.

## Options

| Option | Verdict |
|---|---|
| Compute every worker's batch twice | Not built. It halves the throughput. |
| Let the worker's host replay a batch before any commit | Not built. Three hosts would limit 1,000 workers, and hosts may lack the decoder. |
| Audit a worker's first batch | Not built. It misses every fault that begins later. |
| Audit each worker's latest batch before the configuration completes | Chosen. It finds any fault that lasts. |
| Reset a refuted configuration | Not built. `committed_shots` would fall. |
| Run a hidden replacement, and copy its rows at its end | Chosen, from the unreleased commit 07e0bb3. |

## Fix

Open audits are ledger rows (`ledger/audits.py`), so they survive elections. An audit is an ordinary lease of a committed
batch, which a host without cores runs in a subprocess. A reused batch brings its open audit along. An estimate's runs
are stored singly, so they are withheld until their audit, and deleted if it fails. `ledger/disputes.py` excludes a
refuted worker, and `ledger/replacements.py` recomputes every configuration that holds its unaudited batches or a refuted
batch. Entries of earlier formats carry no attestation, and apply as before.

A worker is known by an ID that lasts for its process, so that it cannot audit itself after a reconnection. A random
plug-in would have refuted every worker in turn, so an optional decoder's errors are compared with a tolerance.

Two promises conflict after a refutation. Right counts win: `errors` may fall, and with `max_errors` the replacement
runs at least the shots that were shown, although a fresh run might stop sooner.

## Tests

`tests/ledger/test_audits.py` and `tests/worker/test_audits.py`. The former test of a disputed batch was flaky, because the
second worker could commit a batch that the first did not hold, which the first then never reported. The second now
runs only a batch that the first has marked.

## Cost

One more batch for each worker and configuration, and usually one more build of the programs. `docs/workers.md` lists
what an audit can miss.
