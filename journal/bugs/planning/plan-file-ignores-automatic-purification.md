# Beside a plan file, automatic purification meant none

**Found by** a tester (a model). At fidelity 0.8, `purification_rounds = "auto"` with a plan file gave the 1,219 errors of 0 rounds, where 1 round has 391.

**Cause.** Only the search chose rounds, and a plan file skipped it.

**Fix.** If the file omits a used link, the planner searches from the file's placement, and the omitted links get that plan's rounds. This choice is the same for both bases,
unlike one by the circuit's own observables. A file saved under `"auto"` now lists its links of 0 rounds too, so it needs no search and gives the same shots.

**Test.** `tests/planner/test_plan_files.py`: `test_automatic_purification_chooses_for_the_links_that_a_file_omits`.

**Cost.** One search for such a configuration. The rounds suit that search's routing, which can differ from the file's.
