# A page lost the reader's row, and some figures could not be read

**Found by** a tester (a model). The selected row jumped by up to 1,765 px when columns changed. A narrow logarithmic axis had one label, an uncut marker hid a cut's, a zero rate had no bound, an uncut row had an empty chart, and `fit` in the terminal did not mark estimates.

**Cause.** Only the window was scrolled, although rows move in their own box. The others were missing cases.

**Fix.** The box is scrolled first. A narrow axis has even steps, the uncut bound is larger, and the bound and the marks are shown.

**Cost.** None.

**Test.** `tests/analysis/test_report_readability.py`
