# Some estimates did not end

A known limit: distance 15 beside 25 was unfinished after 475 core-seconds. A tester (a model) also found that a distance-31 surface code beside
a repetition code of 2,001 bits finished no run in 470 CPU seconds.

**Cause.** In the first case, splitting saw the smaller code only in rare runs, which were then outliers. In the second, nearly half of the bits flip, so each
move of one fault rebuilt most of the matching. The sizes of a run come from predicted times, and nothing limited the real time.

**Fix.** The smaller code has [its own splitting](estimate-hidden-code.md): 12 runs of 4.6 s have a relative deviation of 0.16.
A model with over 384 likely faults moves whole shots, and a run of the second case takes 70 s. A run or a pilot that exceeds 900 s of CPU time
ends the estimate as `refused`.

**Test.** `tests/estimation/test_runs.py`: `test_run_beyond_the_limit_on_cpu_time_is_refused`.

**Cost.** Whether an estimate near that limit is refused depends on the machine. Its figures never do.
