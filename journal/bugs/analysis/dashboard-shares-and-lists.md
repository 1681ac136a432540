# The dashboard dropped users from the shares, and disturbed its lists

**Found by** a tester (a model). Shares of 59, 21 and 20% showed as 50.7 and 49.3%. A retyped date became the year 27, a tap on a phone froze both lists, the next page opened at its bottom, and an estimating sweep read "6 completed".

**Cause.** A user between turns has no batch and nothing queued. Each render set the date input's value again. A touch leaves `:hover` set. Nothing reset the table's box, and the list showed no estimates.

**Fix.** Shares cover everyone with recent CPU time. An equal value is not set, only a pointer that can hover pins the rows, a page opens at its top, and estimates are counted.

**Cost.** None.

**Test.** `tests/host/test_dashboard_lists.py`
