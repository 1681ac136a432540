# Pages showed marks, numbers and replies in the wrong context

**Found by** testers (models), in Chromium.

## A reply from an earlier view

Open a running sweep, go back, wait and go forward: in 10 of 20 tries the page had a lower count than the list, or showed a cancelled
sweep as running. An earlier fix cleared the data at each change of view, but a refresh in flight wrote it back.

| Option | Result |
|---|---|
| Check the address after each `await` | Not built. Every later request needs its own check, and back and forward restore the same address |
| Abort the requests | Not built. It misses the loading of Plotly, and replies that have already arrived |
| Each visit owns its data and its refresh loop | Chosen. A late reply writes to an object that no page shows, and a new visit does not wait for it |

Reads are linearizable, so requests in sequence never go backward. Two more cases broke that order. The queue and the history were
requested at once, and could show one sweep as both running and cancelled. They are now in sequence, which costs one round trip.
An estimate's progress overwrote the comparison that was requested after it.

## Bands and zeros in the report of `solve`

A band was 24 px wide on a numeric axis, so that of fidelity 0.9999 covered 0.999, and two series' bands covered each other.
No width is right there: the two values are 1% of the axis apart. Each configuration now has a column of a category axis.
The chart loses its horizontal scale, and says so. A first version let the bars extend the fidelity axis to 0; a screenshot showed it.

Plotly puts zero far outside a logarithmic axis and draws a level line to it, so 3.3e-3 at noise 0 looked like 1.7e-3. Zero now has
its own tick, which no line leads to. A sweep's report draws a rate of exactly 0 at the bottom edge.

## Marks of estimates

One heading said "They use estimated rates" above sampled fits too, and the answers of `solve` had no mark. Each figure now has its own `est.`.

## Numbers that were cut off

A table scrolled sideways, and at 390 px its edge cut 5.41e-3 to 5.41, and two bars to one length. Any width can do that to a table with enough
columns, so a rule for phones would not do. A table that does not fit now wraps each row at the same columns as its header.
Up to 600 px, each cell has its own title instead. The cost is one more layout of each table for each rendering, which was not measured.

**Tests.** `tests/server/test_dashboard_reply_order.py`, `tests/analysis/test_solution_report.py` and `test_report_figures.py`.
