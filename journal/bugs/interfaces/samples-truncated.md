# `samples` wrote a truncated file and exited with 0

**Found by** a tester (a model). With a full temporary directory it wrote 131,072 of 245,760 bytes.

**Cause.** Stim ignores write errors.

**Fix.** Stim writes to a memory file. Only `ulimit -f` or memory can stop that, so Python writes one more byte, which raises the same error.

**Cost.** None.

**Test.** `test_samples_that_stim_cannot_write_completely_raise_an_error`
