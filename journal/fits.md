# Dimensions and fits

## Which keys vary together

Error against distance drew no line, because `circuit.rounds` differed between the points.

| Rule | Why not |
|---|---|
| The sweep file's axes | One `case` list may hold cuts and distances. Merged results and HTTP submissions have no file. |
| Keys whose values map one to one | Misses `qpu_count` 2, 2, 3 at distances 3, 5, 7, and a plan file for each label and distance. |
| Keys whose values are no full product | Joins distance and fidelity as soon as each distance has its own grid. |

Chosen: drop each key that the remaining discrete keys determine, the least important first. Continuous values count
only one to one, because an irregular grid determines everything. These were argued from examples, which are now
`tests/analysis/test_dimensions.py`; only the last rule was built.

## Threshold

One quantity gives both figures: the slope of the log rate against the distance. The suppression factor is
`exp(-2 slope)`, and the threshold is where the slope is zero. A finite-size scaling fit was not built. It needs a
narrow window around the threshold, where users' grids have one or two points, and it assumes that the distances form
one family, which cuts on 3 to 10 QPUs do not.

The rates per shot and per round cross at different values (0.960 and 0.951 in one sweep of distances 7 to 15), and
papers use both, so both are given.

`python -m benchmarks.analysis.fit_coverage`, 1,000 random sweeps a model; coverage of the 95% interval, and its median width:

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

## Time

`python -m benchmarks.analysis.large_sweep` on a loaded machine. A comparison with fits takes 0.25 CPU-seconds for 300
configurations and 6.8 for 9,900. That would hold an agent's interpreter lock, so it runs in a worker process.

| Change, one after the other, single runs at 9,900 | Seconds |
|---|---|
| Caching the bootstrap's draws (not kept) | 6.8 to 6.6 |
| Caching formatted parameters | 6.6 to 6.2 |
| A cheaper test for unhashable values | 6.2 to 5.7 |

The profile is then flat: no function has more than a tenth.
