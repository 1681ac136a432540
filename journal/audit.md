# Audit by a reader who wrote none of the code

## Method

A wheel was installed outside the checkout, as a user without privileges on Python 3.11.2, and driven
through the command line, the Python client and HTTP. An install from a git URL ran the example too.
The machine was overloaded, so times are single runs and only indicative.

## Defects

| Defect | Found by | Fix |
|---|---|---|
| `auto` chose matching for Steane, color and product codes: 4 to 11 times the errors. | Known; measured on 25 circuits | [A test on single faults](decoder-choice.md#the-rule-of-auto) |
| `C[t]X 0 1` was accepted and the gate dropped. The syntax check joined the line without its tag. | Fuzzing against Stim | The scanner refuses it. |
| Without observables, memory was quadratic in the largest qubit *index*. Index 16,777,215 crashed the worker. | Unusual valid circuits | Stim's reference sample gets dense indices. |
| `success_probability = 1e-320` crashed the planner with NaN costs. | Fuzzing sweep values | Times and probabilities have bounds. |
| Half of all random frame headers, and closing an unknown gang, ended a node. | Fuzzing a node's socket | The connection closes, or the request is ignored. |
| An array bundle could declare object arrays, which are raw pointers. | Fuzzing bundles | Refused. |
| Under a 1 GiB address-space limit every command that loads NumPy died, because OpenBLAS starts a thread per core. | Oversized input | One thread in the command line. |
| Slow or failed refusals: 12,000,000 short lines (21 s), 8,000,000 qubits (6 s), gates on whole OpenQASM registers (17 s), all out of memory; large generators (4 s); 300,000 configurations over HTTP (16 s). | Oversized input | Counted before the expensive step: 0.9 to 2.0 s. |
| `cluster up --port P` also needed P + 1 and P + 2. | A port from `bind(0)` | Other hosts fall back to free ports. |
| `samples` with a bad index exited with 1; `cluster down` and `user revoke` rejected `--format`. | Conformance script | Exit code 2; accepted. |

## The physics tests

The exact comparisons and closed forms are as strict as they should be. Later edits to them only select
a prefetching plan or build the matcher's tables, and change no assertion.

The comparison with the export was too weak. To measure that, every exported probability was scaled:

| Scale | Failing cases of 40, before | After |
|---|---|---|
| 1.10 | 8 | 36 |
| 1.03 | 0 | 11 |

It now takes 500,000 shots instead of 50,000, compares the mean number of events in a shot, and checks
the tally of packed plans in both directions. The run time is the same, because compilation dominates.

## What held

- 822 random plans over 2 to 9 unequal QPUs, with every style, named topology and objective, and with
  purification. On an ideal network they matched Stim's support exactly. On a noisy one they kept the
  cutoff and the fidelity budget, and their predictions were within 12% (duration) and 6% (ebits). All
  rebuilt from their recipes to equal digests.
- Five distance-7 plans on a cluster agreed with Stim and PyMatching on their exports, within 0.15% in
  detection events and within sampling error in logical errors.
- All three kinds of samples in all six formats were read back by Stim, and its converter gave the same
  detectors from the measurements.
- Ctrl-C and SIGTERM left no process. A resumed run and two simultaneous clusters of different shapes
  gave the same digests.
- In the last fuzzing runs, 38,000 mutated circuits, 7,400 sweep files, 61,000 partition files and 800
  HTTP bodies gave only valid results or input errors.
- The uses of SQLite (WAL with full sync, one writer, bounded parameter counts) and of etcd's transactions
  showed no wrong assumption on reading. The duplicate search found only imports and signatures.

## Second audit: the workflow

Bacon-Shor codes and the five-qubit code went through a running cluster on two busy cores: from the
command line, a script without a main guard, Jupyter, HTTP and Chromium. Times are single runs.

| Defect | Fix |
|---|---|
| `pymatching-correlated` and PyMatching plug-ins made 19 times the errors of `matching`. | [The likeliest faults come first](decoder-choice.md#parallel-edges-in-pymatching) |
| `auto` made 42 times the errors of `bposd` on the five-qubit code. | [A test on whole faults](decoder-choice.md#y-errors-of-a-non-css-code) |
| A slow decoder showed no progress. | [Decoded shots are reported](decoder-choice.md#progress-of-a-slow-decoder) |
| 41,000 statements of OpenQASM 3 took 217 s. | [2.4 s](circuit-parser.md#openqasm-3) |
| Oversized input was slow, or ran out of memory. | [Measured as bytes](circuit-parser.md#refusing-oversized-text) |
| `Sweep` expanded any `range`, and exports lost coordinates and tags. | Refused; [kept](export.md#coordinates-and-tags) |
| Posting 240 MB took up to 43 s: httpcore copies the unsent rest after each write, and `Client.request` timed out and retried. | Chunks, and a timeout by size: 3.4 to 3.8 s |
| Jupyter showed a warning about ipywidgets instead of progress. | Lines of text |
| The dashboard's queue dropped a running sweep behind 200 newer ones. | It lists every unfinished sweep. |
| The queue waited for Plotly (2.4 s), and selecting one of 300 rows redrew every chart (0.9 to 1.4 s). | 0.9 s and 0.3 s |

With 302 configurations, `results` took 0.7 to 1.4 s, `report` 2.0 s and an HTTP read at most 0.09 s.
The report opened in 3.4 s, and the dashboard's sweep page in 1.5 to 4.4 s. The four input formats of one
GHZ circuit gave one digest, and so did seven decoders. Postselection discarded 25,873 of 200,000 shots,
against 25,981 in Stim. 106 altered copies of circuit, sweep and partition files gave the clean file's
result or an error that names the cause.

## Open

- `auto` is not always the best plan. On lattice surgery with `MPP` between two distance-3 patches on 2
  QPUs, it chose gate teleportation with 1.11% errors, where `state` gave 0.76% (200,000 shots each).
- Planning for a line of 400 QPUs took 26 s, nearly all in pilot runs of long routes. A line of 1,000 had
  not finished after 45 s.
- `plan` builds no error model. It refuses a random detector or observable as `run` does, but not a model
  that the chosen decoder cannot represent.
- etcd 3.5 and later were not available to test.
