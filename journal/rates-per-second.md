# Rates per second, and saturated rates

**Problem.** A deadline shortens a shot, so a plan can have fewer errors per shot and more per second of protected memory.

| Definition | Result for a rate of 0.01 in shots of 7 ms, and of 14 ms | Verdict |
|---|---|---|
| The flip probability in one second, as sinter's rate per round | 0.47 and 0.38 | It saturates at 0.5, so a factor of 2 looks like 1.24 |
| The rate of a Poisson process of flips, `-ln(1 - 2p) / 2T` | 1.44 and 0.72 | Infinite from p = 0.5, which an interval of few shots reaches and JSON cannot hold |
| `p / T` | 1.43 and 0.71 | Chosen. It is finite, pools as all errors over all time, and is low by a factor of about 1 - p |

The figures are computed from the formulas. Ranks stay per shot, because a computation has a fixed number of rounds. The verdict names the cuts
that are better per second. The analysis divides for itself, so results of earlier releases get the chart too.

**Saturated rows.** A model that tested the fix of saturated fits found the same number still in tables and charts: 4,075 errors in 8,000 shots
showed as 0.726 per round, where a few errors less give about 0.25. These rows now show the fit's lower bound. Their rate per second is left out,
since 0.5 / T would favour the slowest plan. `results.json` keeps sinter's value.

**A confounder.** In a sweep of `link.erasure_probability`, 0.001 had 1.01e-2 errors and 0 had 1.25e-2, because heralds make `auto` choose
the correlated matcher. A column showed the decoder, but nothing said that it mattered. A note now does.
