# Fits

Which results one fit joins is in [result-identity.md](result-identity.md).

## Threshold

One quantity gives both figures: the slope of the log rate against the distance. The suppression factor is
`exp(-2 slope)`, and the threshold is where the slope is zero. A finite-size scaling fit was not built. It needs a
narrow window around the threshold, where users' grids have one or two points, and it assumes that the distances form
one family, which cuts on 3 to 10 QPUs do not.

The rates per shot and per round cross at different values (0.960 and 0.951 in one sweep of distances 7 to 15), and
papers use both, so both are given.

`python -m benchmarks.analysis.fit_coverage` at e535cc0, 1,000 random sweeps a model; coverage of the 95% interval, and its median width:

| Interpolation | Power law | Majority vote | Saturating vote |
|---|---|---|---|
| Over the bracketing points only, which is linear for two | 97.3%, 3.8% | 84.3%, 4.6% | 82.5%, 5.7% |
| Cubic over all points, plus its difference from linear (chosen) | 98.7%, 4.1% | 98.6%, 6.3% | 98.4%, 7.6% |
| The same with the excess scatter below, on a new seed | 98.3%, 4.7% | 98.6%, 6.1% | 98.0%, 7.7% |

The first version passed a test on a power law, for which linear interpolation is exact. The majority vote, whose
threshold is exactly 1/2, gave 0.512 (0.508 to 0.517).

Real cuts scatter around the line by far more than sampling error. Scaling the interval by the reduced chi-squared
left the slope to whichever points were most precise. At distances 7 to 15 in the Z basis, the factors at fidelities 0.88
to 0.92 were then 0.65 (0.38 to 1.11), 0.71 and 0.92, none significant, although distance 15 was 11 to 130 times worse than
distance 7. Adding the excess to each point's variance gives 0.35 (0.22 to 0.55), 0.43 and 0.61.

## Scatter that three distances cannot pin down

Release 0.2 treated the estimated scatter as known. With three distances it comes from one residual, which is often
small by chance. With 15% scatter between cuts, the 95% intervals covered:

| Figure, distances | Trials | Estimated scatter taken as known | Averaged over its confidence distribution (chosen) |
|---|---|---|---|
| Suppression, 3 | 1,500 | 71.7% | 95.3% |
| Suppression, 4 | 1,500 | 81.9% | 95.9% |
| Suppression, 5 | 1,500 | 82.6% | 94.9% |
| Threshold, 3, with 6 and 13 points | 200 | 59.6%, 57.8% | 96.5%, 95.0% |
| Threshold, 5 | 200 | 84.0% | 98.0% |

Without sampling error the chosen interval is Student's, which a test checks. Hartung and Knapp's interval was argued
against, not built: two precise points fix the line, and an imprecise third hides their scatter, which is the usual
shape of a sweep. A prior for the scatter would cover only near the prior's scale.

The threshold's bootstrap is gone. It drew each point independently, so a dense grid averaged away a scatter that is
the same at every point of a distance. The interval is now where the slope is within its own margin of zero. That also
holds if the points of a distance share their waits.

`python -m benchmarks.analysis.fit_coverage 7`, drawn after the last change: three models, 1,000 random sweeps a cell.

| Distances | Scatter | Thresholds cover | Suppression factors cover | Threshold's high over low, power law |
|---|---|---|---|---|
| 2 | 0, 0.15 | 100% | 100% | 8.6, 8.9 |
| 2 | 0.4 | 99.8 to 100% | 94.2 to 99.0% | 9.2 |
| 3 | 0 | 100% | 99.4 to 99.8% | 1.33 |
| 3 | 0.15, 0.4 | 95.8 to 98.2% | 94.3 to 97.2% | 3.6, 7.5 |
| 5 | 0 | 99.7 to 99.9% | 99.4% | 1.06 |
| 5 | 0.15, 0.4 | 94.9 to 97.8% | 93.9 to 96.3% | 1.35, 2.0 |

The price is width: without scatter, the median threshold interval of the earlier benchmark grew from 4.7% to 14.2%.
Each figure therefore also has `sampling_interval`. Whether a threshold exists is judged by sampling error alone, since
three distances would otherwise hardly ever have one.

Two distances have no residual, so their scatter is an assumption. The first guess was 0.2. Rotated surface codes at
distances 3 to 9, in both bases, at fidelities 0.9 and 0.95, on 2, 4 and the fewest 14-qubit QPUs, then measured 0.18 to
1.49, with a median of 0.40 (engine 2, `plan.effort = 0.2`, 100,000 shots). The table above assumes that median, which
undercovers where the scatter is larger: see [bugs/estimates/two-distance-coverage.md](bugs/estimates/two-distance-coverage.md).

## Time

`python -m benchmarks.analysis.large_sweep` on a loaded machine. A comparison with fits takes 0.25 CPU-seconds for 300
configurations and 6.8 for 9,900. That would hold an agent's interpreter lock, so it runs in a worker process.

| Change, one after the other, single runs at 9,900 | Seconds |
|---|---|
| Caching the bootstrap's draws (not kept) | 6.8 to 6.6 |
| Caching formatted parameters | 6.6 to 6.2 |
| A cheaper test for unhashable values | 6.2 to 5.7 |

The profile is then flat: no function has more than a tenth.

With pooled seeds, the curves of every axis and the intervals above, 9,900 configurations take 14.2 to 15.0 CPU-seconds,
against 7.7 to 9.2 for e535cc0 in alternate runs on a loaded machine. 300 take 0.3 to 0.4. The profile is flat, and garbage
collection is 30%. Grouping by only the settings that are not defaults gained nothing (13.9 to 16.2), and was not kept.
