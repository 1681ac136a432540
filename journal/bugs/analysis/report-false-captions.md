# The report gave rows the captions, markers and figures of others

**Found by** a tester (a model), in Chromium. An uncut row had the cut's hardware, the infidelity axis marked the wrong side of a
plan change, the hover left out discards, a rate per round was a bare 0, a fidelity of 0.99996 was 1, qubits hid each other, and the
advice named a file that `estimate` does not update.

**Cause.** Each view assumed the common case: a cut, the fidelity axis, no discards, some errors, and coordinates about 1 apart.

**Fix.** The comparison names the keys and values that apply to uncut rows. The other views handle their missing case. In print,
words still break so that no column is cut off.

**Test.** `tests/analysis/test_report_figures.py`.
