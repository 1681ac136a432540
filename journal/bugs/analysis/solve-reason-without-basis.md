# A reason of `solve` contradicted its rate

**Found by** a tester (a model): "gives 1.24e-2 per round (no shot fails at any noise scale, so the rate is probably 0)".

**Cause.** The rate was X plus Z, and the remark was one basis's.

**Fix.** The remark names its basis.

**Test.** `test_reason_names_the_basis_that_it_concerns`.
