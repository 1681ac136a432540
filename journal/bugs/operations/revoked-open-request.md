# A revoked administrator's open request added an administrator

**Found by** two testers (models). They sent a request's headers, revoked its token, and sent the body 40 s later: 201.

**Cause.** The token was checked once, before the body was read.

**Fix.** Every entry that a request appends carries the hash of its token, and the state machine rejects it if that is revoked. A
second check after the body would still have raced with the append. Reads check the token again before they reply, for long polls.

**Test.** `tests/server/test_open_requests.py`: `test_a_request_that_outlasts_its_token_changes_nothing`.
