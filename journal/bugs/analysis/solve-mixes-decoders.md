# `solve` required erasure

**Found by** a tester (a model). It reported that a link needs an erasure probability above 1.7e-5.

**Cause.** `auto` is `matching` without heralds and `matching-correlated` with them, and both were put on one curve.

**Fix.** Once two decoders appear, the search starts again with the more general one, and the solution names it.

**Cost.** Such a search repeats its first step.

**Test.** `test_one_decoder_serves_the_whole_range`
