# Results, the comparison and the report

Times are CPU seconds for 300 configurations with the reference circuit's plan on 64 QPUs (152 links) and
made-up totals. The machine was heavily loaded, so they vary by about 2x.

## One comparison

The terminal, `report.html` and the dashboard must rank cuts alike. Ranking in both Python and JavaScript would
have been two copies, so Python computes groups, ties and Pareto fronts (0.02 s), and one set of scripts draws
them. The report embeds that document, and the dashboard fetches it.

Ranking a whole sweep at once would put the best hardware first, which says nothing about the cut. Hence
groups in which only `[plan]` varies.

Expected faults break ties at zero errors, and are a weak proxy. In one run of the distance-5 example, the cut
with the lowest error rate had 4.5 expected faults, and one with 2.8 had a rate 1.4 times higher. So they never
outrank a measured difference, and the table says when it has used them. That was not enough: see `ranking.md`,
which also replaces the `strong_id` below.

## Size

| Form | Build and encode | Size |
|---|---|---|
| With figures per QPU and link | 0.12 to 0.26 s | 16.4 MB |
| Without (`detail=false`) | 0.03 s | 0.8 MB |

Streaming, the dashboard and the terminal table use the second form. The report holds each configuration's
details gzipped, and unpacks only the selected one: 7.8 MB, of which plotly.js is 4.7 MB.

Reading the detailed form in the client, with each change by itself:

| | `json` | msgspec |
|---|---|---|
| Qubit coordinates as 1,921 pairs | 1.32 s | 0.93 s |
| As two lists (chosen) | 0.58 s | 0.26 s |

The pairs were only 1.2 MB more text, but 576,000 more lists.

## sinter's `strong_id`

sinter adds rows with one ID. Leaving `seed` and `shots` out of the ID would let independent runs combine, but
a run with more shots repeats the smaller run's shots, and would count them twice without a sign. The ID
therefore covers every parameter, and equal configurations in one sweep give one row.

## What looking at the output found

- Plotly read the labels `#7`, `#3` as numbers and reordered the bars; the axis is now a category axis.
- The uncut reference, drawn as a shape, sat on the plot's edge. As a trace it gets a margin.
- Logarithmic axes over one to three decades had overlapping labels.
- At 80 columns the table split `5.13e-3` over two lines. It now leaves out optional columns.

## Refreshing a page

Each refresh replaced the tables, which lost focus and selected text, and each control had its own update code.
Now every view builds its elements from the data and the URL's fragment, and one function of 25 lines patches the
page. Links that restore a view then needed no further code. Saving and restoring the focus around a replacement
would not have kept selected text, and a framework would have needed a build step or a vendored file.

The dashboard does not fail over by itself. That needs cross-origin requests to addresses that change, and so a
looser content security policy on a page that holds a token. It offers the other hosts as buttons.

Plotly scrolls a long legend and cuts long titles, in exports too. The figure's height therefore grows with its
legend, and text is wrapped before Plotly sees it.

A threshold sweep of 3,000 configurations took 28 s to open on a loaded machine, with 600 series in each plot of cost.
Those plots compare cuts, so such a sweep now draws them only for a chosen group. With empty traces left out too, it takes 6 s.

## Filters

The curves' filters took their options from the rows that earlier filters had left, and their defaults from the number
of series, so one changed another. There is now one set for the page, with fixed options and "all" as the default. A chart
with too many series holds keys at their first value by itself, and its caption says so. Making those holds the filters'
defaults would have hidden rows of the table that nobody had filtered out.

The zoom was lost because Plotly's `uirevision` held the caption and the legend, which change as counts arrive.

Playwright drives an unpatched Firefox through WebDriver BiDi. From 1.65 it sends `emulation.setMediaFeaturesOverride`,
which Firefox ESR 153 lacks, and turning the emulation off does not stop it. It is pinned to 1.64.

## Time left

Remaining shots over recent shots a second is too low whenever the expensive configurations finish last. The forecast
now uses CPU time: a configuration's measured cost, else its plan's prediction, else distance squared times rounds.
Both are scaled by what has been measured. One run of distances 3 to 13 at 2,000,000 shots on a loaded machine:

| Seconds left | 7 | 6 | 5 | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|---|---|
| From shots | 1 | 1 | 1 | 1 | 1 | 1 | 0 |
| From CPU time | 10 | 6 | 4 | 4 | 4 | 2 | 1 |
