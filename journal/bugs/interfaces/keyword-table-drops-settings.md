# A keyword table reset the other keys of its table

**Found by** a tester (a model). `Sweep(settings, budget={"max_ebits": 100})` dropped the fidelity budget of `settings`.

**Cause.** The two were merged by top-level key.

**Fix.** They are merged by dotted key, by the rule for swept values.

**Test.** `tests/client/test_sweep.py`: `test_keywords_replace_only_the_keys_that_they_name`.

**Cost.** To replace a whole table, pass `settings | {"link": ...}`.
