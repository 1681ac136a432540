# A repeated submission with a long list got status 500

**Found by** a model that checked the tests. Two fixes had met: [shared lists](../ledger/large-lists-in-configurations.md), and the check
for outdated sweeps.

**Cause.** That check decoded a stored configuration whose long lists were still references.

**Fix.** It reads the configuration as it was submitted.

**Test.** `tests/server/test_open_requests.py`: `test_a_submission_with_a_long_list_can_be_repeated`.
