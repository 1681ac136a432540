# Tables dropped one-QPU results, and showed a wrong reference

**Found by** a tester (a model). A refused row hid the completed reference, and a cut was compared with the row of another
`qpu.override`.

**Cause.** The first one-QPU row of each setting was the reference, whatever its state and override. Tables listed only the rows
that a cut referred to.

**Fix.** A reference has the cut's override or none, and a refused or failed one is the last choice. Other one-QPU rows are in a
group's `unmatched_uncut`, which tables list with a note. Ranking them as cuts was rejected, because they would win.

**Test.** `test_refused_uncut_row_does_not_hide_the_completed_reference`, `test_reference_has_the_override_of_its_cut_or_none` and
`test_uncut_row_that_matches_no_cut_is_listed_with_its_values`.

**Cost.** Tables are longer where a sweep repeats one QPU for each link or plan value.
