# The size of the fault workload's estimate

## The problem

With engine 8, `tests/faults/test_workers.py` failed with `liveness` ("a sweep does not end") in its `expire` step, and so did three runs of the worker
scenarios by an independent checker (a model). That step pauses one of two one-core workers. The other must end every open sweep in 120 s, while it serves three users.

## The cause

The first guess was the audits: a lone worker audits itself, and windows delay commits. That was wrong. Side by side, at load 33:

| | Runs that `estimated` needs at precision 1.03 | CPU s a run | Runs a second in the step | Step |
|---|---|---|---|---|
| 0.4.0 | 38 | 0.63 | 0.56 | 76 s |
| Engine 8 | 98 (101 after later timing fixes) | 0.62 | 0.70 | timeout at 67 runs |

The rates agree (0.00891 and 0.00894). The run count depends on the random stream, because the interval reaches as high as that of the noisier candidate, whose
mean gain is 0 but has a random sign. With the new bits, precision 1.05 needs 14 runs, 1.045 needs 33, 1.042 needs 73 and 1.03 needs 101. So a change of bits had made the
test's workload 2.6 times as large, under the same timeout.

## Options

- **Make runs faster.** The profile is flat: 10,000 kernel calls a run, and no function above 10%. There was no factor of 2 to take. Kernel dispatch is worth a look later:
  `nopython_signatures` is hashed again on each call of a kernel that returns a named tuple, for about 7% under the profiler.
- **A longer timeout, or one that restarts on progress.** Both are weaker.
- **Restore the workload's size (chosen).** Precision 1.045 gives 33 runs, and the audits repeat up to two of each window, so the worker does about as much as with 0.4.0's 38.
  The timeout, seeds, faults and assertions are unchanged. A new test pins the size, so the next change of bits fails with its cause instead of a timeout.

This changes a parameter of a fault test after a failure, so it was given to a helper who did not write it.
