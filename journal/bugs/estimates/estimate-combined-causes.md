# Estimates missed failures that need two rare causes

**Found** as a documented limit, and shown by a tester (a model). A code of nine bits failed if one link's pair was rarely late and another link's pairs
rarely early. The estimate was `completed` at 3e-15 for an exact 5.9e-13.

**Cause.** The pilot followed each kind of wait by itself. A stratum of late pairs has 1,024 timelines, and none of them has early pairs as well.

**Fix.** A *combined* stratum samples the levels of one stratum within the timelines of another, of a different cause. Combined strata are combined again
for a third cause, and count before all others. A pair is skipped if a tenth of one lies in the other, or if the product of their probabilities is too low to
hold 1% of the rate at the longest waits. If no population survives, the causes exclude each other. If a few survive and matter, the estimate is refused.

A late pair could also be dismissed because its logical paths were minor beside another code's. That check is now repeated with the waits of the other causes.

**Not chosen.** A new search for every kind of wait within every stratum would slow each estimate that has a late pair. Refusing is not needed.

**Test.** `tests/estimation/test_combined_causes.py`.

**Cost.** None with one cause. With two, a run has a third stratum with the levels of both, and took 17 s on such a code.
Sampling a stratum now skips the tests and levels that cannot affect it, which gives the same bits in 7 to 11 s.
A code with three causes got 12 strata, and its pilot took about 75 s.
