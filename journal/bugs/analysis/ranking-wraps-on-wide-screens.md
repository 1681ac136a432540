# The ranking wrapped even at 1,920 pixels

**Found by** a newcomer and a tester (both models). With both bases and estimates, each row of the ranking took two interleaved lines, away from its headers.

**Cause.** The page was at most 1,400 pixels wide. The counts of both bases, such as `50,000 of 1,000,000 + 50,000 of 1,000,000`, could not break,
and took a quarter of that.

**Fix.** The page uses up to 1,920 pixels, counts break at their spaces, and cells have less padding. In such a ranking of 15 columns,
only the notes move to a second line at 1,400 pixels, and nothing does at 1,920.

**Cost.** Charts are wider on large screens too. A table that still exceeds the window [wraps as before](pages-false-marks.md).

**Test.** `test_all_figures_of_a_row_are_under_their_headers`
