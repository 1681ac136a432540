# A chart without values left the former configuration's charts on the page

**Found by** a tester (a model), with a filter on a circuit without observables. The new heading stood above the former circuit's map.

**Cause.** The empty figure alone had no axes. Plotly throws on `xaxis: undefined`, which ended the drawing of all later charts.

**Fix.** The empty figure has hidden axes and a caption, so it is drawn and exported like any other.

**Test.** `tests/analysis/test_report_figures.py`: `test_chart_without_values_replaces_the_former_filters_charts`.

**Cost.** None.
