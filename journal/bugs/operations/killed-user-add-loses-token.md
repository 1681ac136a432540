# A killed `user add` left an account whose token nobody had

**Found by** a model's test that kills commands before each of their changes. The repeated command failed with "already exists".
Killed `init`, `join`, `restore`, `backup` and `worker-file` commands could all be repeated.

**Cause.** Between the request and the output, the token was only in memory.

**Fix.** The command stores it in the user's state directory before the request, and deletes it after the output. A repetition
sends the same token, which the ledger takes for a duplicate. If that token has been revoked, it draws another.

**Test.** `tests/deployment/test_killed_requests.py`: `test_killed_user_add_can_be_repeated`, and
`tests/deployment/test_killed_requests.py`: `test_user_of_a_killed_add_can_be_revoked_and_added`.

**Cost.** A failed command leaves a token in a file of mode 0600. With a read-only home directory, the account must still be
revoked and added again.
