# An estimate was `completed` and 13,000 times too low beside a second code

**Found by** a tester (a model). A repetition code of 67 bits beside one of 101 gave 2.4e-16 to 2.9e-16 for an exact 3.93e-12.

**Cause.** Splitting starts where only the other code fails, and planted paths end at 63 faults.

**Fix.** `code_parts` lists the independent components, and the nested sets of paths within one that grow alike with the noise. A part
that first fails at higher noise than the whole gets its own splitting, in which only its faults are raised. The other faults are added at
the real noise. A shot counts in the first part that fails it by itself, so no choice of parts biases the sum.

An earlier attempt (07e0bb3) divided faults by the length of their shortest path. That cannot separate two codes of one length, of which one has
mostly likely faults. That case also showed that the pilot gave up once 90% of all intensity was saturated, before a few rare faults
were. It now raises the noise until the rarest fault is.

**Test.** `tests/estimation/test_hidden_modes.py`: `test_code_beyond_the_length_of_planted_paths_is_found` and `test_splitting_counts_each_code_once`.

**Cost.** One more splitting in each run for each hidden code: 2.7 s a run in the tester's case.
