# A second `solve` overwrote the first answer

**Found by** a tester (a model). Two questions about one file share the default output directory, and only the last `solutions.json` remained.

**Cause.** Only `run` and `merge` kept a copy of what they replace.

**Fix.** Under the directory's lock, `solve` first copies a different `solutions.json` to `solutions-DIGEST.json`.

**Cost.** One small file for each different answer. The former report is not kept.

**Test.** `test_solve_copies_the_answer_to_another_question`
