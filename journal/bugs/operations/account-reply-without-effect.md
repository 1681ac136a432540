# Account requests were acknowledged without effect, or applied twice

**Found by** two testers (models). Adding a user with a revoked token, or with another `is_administrator`, gave 201 and changed
nothing. A retried request for a worker file made several files.

**Cause.** The route took any row with the token's hash for success, and worker files bypassed the ledger's request IDs.

**Fix.** The route compares the stored account with the request. Worker files are created and revoked through the same path as
accounts, and a revoked or expired token is refused.

**Test.** `tests/server/test_open_requests.py`: `test_an_account_request_without_effect_is_refused` and
`test_a_worker_file_request_takes_effect_once`.
