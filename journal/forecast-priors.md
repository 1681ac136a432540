# Forecasts that were 8 to 1,000 times off

## Problem

A dry run of a transversal CNOT gave 4.4 CPU seconds for 61. On the virtual cluster, a backlog's forecasts were twice too late at the median, and up to 1,082
times once machines ran large families serially. After a mass loss on real workers, a waiting sweep was always about to end.

## The prior

173 random configurations were compiled, sampled and decoded in one process, on a loaded Ice Lake Xeon: every generator and built-in or library decoder, 1 to 16 QPUs,
and various links, failures and erasures. The constants of `priors.py` were fitted to them, rounded, and adjusted so that the reference sweep fits too.

- Links and waits often cause more defects than the circuit's noise. A formula of the cut and the round's duration is within 1.3 at the median.
- A library's time follows the entries of its check matrix, which fall tenfold where it decodes only one basis.
- `accuracy` compiles codes with hyperedges about 6 times as long, since it decodes trial shots.
- A family pays for one timeline. Without that, unstarted reference sweeps were forecast 4.4 times too long. With it and two smaller constants, 2.1 times.

| Option | Outcome |
|---|---|
| Reuse the compiler's laws (`decoding/cost.py`) | Built and removed. Even with exact inputs, `bp-ensemble` took up to 30 times its law, and `bplsd` down to 1/46. They fix batch sizes, so they cannot be refitted. |
| A law in the size and the defects | Median errors of 4.3 and 4.6 for `bplsd` and `bposd`. With the entries instead of the size, 2.4 and 2.8. |
| The larger of the model's and the plan's prediction | It doubled the cost of sweeps that waited with their plans. It is now used only while a first batch runs. |
| Compile a sample in each dry run | Rejected on paper: seconds to minutes of uncharged CPU time on a host. |
| Guess `auto` for a file from its detectors | Rejected on paper: a honeycomb code looks like a color code. A subprocess builds the uncut model instead, for up to 5 s. |

`benchmarks.traffic.dry_runs` runs short sweeps on a real cluster. These are the errors of the CPU time that a new cluster predicts, in one run each.
The former code made the same dry runs, which were compared with the same measurements.

| Seed, sweeps | Before: median, 90%, worst | After | Changed afterwards |
|---|---|---|---|
| 2, 20 | 2.4, 9.1, 16 | 1.8, 4.6, 6.8 | The regression |
| 3, the first 8 | 3.2, 8.6, 8.6 | 1.5, 3.5, 3.5 | Files' entries |
| 4, 16 | 1.9, 3.9, 12.5 | 1.7, 3.5, 8.5 | Nothing |

Seed 3 was stopped in its ninth sweep, a bicycle code's file with `bposd`. That would have taken about 1,900 CPU seconds. The former code said 10, and the new
one, by hand, about 50. A file's entries now follow from its gates for each measurement. Seed 1 was stopped after 7 sweeps to free the cores; its worst error was 11.
Durations had median errors of 1.5 and 1.8 with seeds 2 and 3 (before: 2.1 and 2.6). With seed 4 other work took about half of the cores, and it was 2.5 (2.7).

## The regression

With the better prior, learning did harm: in seed 2, the worst duration was 2.5 times off on the new cluster, and 19 times after the earlier sweeps.
One surprising code moved the shared exponent of the size. Offline, 30 measurements raised the 90th percentile of a shot's error from 6.7 to 10.
Now the wide deviations belong to one code, decoder and set of plan options, which gives 6.7 again and lowers the median from 2.0 to 1.8.

## The queue

`benchmarks.traffic.virtual_forecasts` uses the real scheduler and audits on a virtual clock. These shapes were not used for tuning. "Before" ran with the
first version of serial families. The figures are the backlog's finishes within 1.5, their median error, and the worst.

| Options | Before | After |
|---|---|---|
| `--workers 8 --users 10 --sweeps 14 --sweep-size 20 --seed 5` | 7%, 2.3, 89 | 61%, 1.3, 17 |
| `--workers 2 --users 8 --sweeps 8 --sweep-size 10 --even --shots 600000 --seed 7` | 1%, 3.7, 1,082 | 68%, 1.3, 10 |
| `--workers 20 --sweeps 8 --lose-workers-at 120 --seed 6` | 18%, 1.8, 279 | 81%, 1.2, 30 |

Small jobs did not improve: 2.1 to 2.2 too early before, and 2.0 to 2.4 mostly too late now, with forecasts read once a second for about 2 s. Their worst error
after the loss rose from 5.7 to 10.

Only some changes were measured separately, on the tuning shapes:

- Held shots, measurements before their commit, audits of plans and the first new prior together: median error 2.03 to 1.23.
- With 12 users on 3 machines, the machines' speed for running families and shared timelines together: worst error 1,053 to 11.
- Not using the plan's prediction for a waiting configuration: 46% to 73% within 1.5 there, but 69% to 66% on 10 machines, where it had hidden an early bias.
- Wrong guess: that the rule for stalled sweeps caused that excess. It now applies only to small sweeps, which changed nothing there.

One real run, `traffic.forecasts --seed 31 --cores 4 --sweeps 10 --timeout 240`, got 1.6 to 3.6 cores of an overloaded machine. Half of its finishes were within 1.5,
and the worst was 20 times off. Its sweeps of files ended 3.7 times sooner than forecast, which was not traced. The former code did not run that seed.

## What stands in the way

**The target of 90% within 1.5 is still missed.**

- A hypergraph decoder's time depends on whether it converges. `color_code:memory_xyz` is the worst case, and only running it would tell.
- The fluid model does not know in which order users get their serial families. It also omits the audits at a sweep's end, so the last 10 s are forecast about twice too short.
- The prior of the error rate, which `max_errors` needs, is unchanged.
