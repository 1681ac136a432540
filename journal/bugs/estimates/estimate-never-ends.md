# Some estimates did not end

A known limit: distance 15 beside 25 was unfinished after 475 core-seconds. A tester (a model) also found that a distance-31 surface code beside
a repetition code of 2,001 bits finished no run in 470 CPU seconds.

**Cause.** In the first case, splitting saw the smaller code only in rare runs, which were then outliers. In the second, nearly half of the bits flip, so each
move of one fault rebuilt most of the matching. The sizes of a run come from predicted times, and nothing limited the real time.

**Fix.** The smaller code has [its own splitting](estimate-hidden-code.md): 12 runs of 4.6 s have a relative deviation of 0.16.
A model with over 384 likely faults moves whole shots, and a run of the second case takes 70 s. A run or a pilot that exceeds 900 s of CPU time
ends the estimate as `refused`.

**Test.** `tests/estimation/test_runs.py`: `test_run_beyond_the_limit_on_work_is_refused`.

## The refusal depended on the machine

**Found by** reading the code. That limit was measured, so a slower machine refused what a faster one estimated, and a refusal is final.

**Fix.** A run counts its work instead: timelines, faults, single moves, and decoded shots by their defects. Each has the predicted time that already sizes a run.

**Test.** `test_slower_processor_gives_the_same_run` in `tests/estimation/test_thresholds.py`.

**Cost.** On 13 models, counted seconds were 0.06 to 4.6 times the measured ones, on a busy machine. The limit is therefore 3,600 s, so that it refuses little that 900 measured seconds allowed.
A plug-in counts 1 ms a shot, so a slow one now runs for as long as it needs, as in sampling.
