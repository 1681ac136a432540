# Two overrides of one QPU removed its T1 noise

**Found.** By a tester, a model. One entry set `t1 = 6 s` and another `t2 = inf`, and no qubit flipped. Two entries that were valid together were rejected.

**Cause.** Each entry was checked alone, and waits with an infinite T2 have no site.

**Fix.** The check uses each QPU's merged values. Stored sweeps must still load, so a combination that earlier releases accepted is rejected by the compiler and not by the model.

**Cost.** None. **Test.** `test_overrides_of_one_qpu_are_checked_together`.
