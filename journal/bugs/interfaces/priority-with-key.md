# `submit --idempotency-key K --priority 7` kept the earlier priority

**Found by** a tester (a model). The command exited with 0.

**Cause.** Only the path without a key applied the priority to a stored sweep.

**Fix.** Both do.

**Cost.** None.

**Test.** `test_repeated_submission_with_a_key_changes_the_priority`
