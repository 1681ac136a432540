# A status call made a client accept lower counts

**Found by** a tester (a model). After a restore, `get_cluster_status()` and then a read took one `Client` from 100,000 shots to
0. The dashboard did the same through a 503.

**Cause.** Every reply had `Qpunet-Position`, also those of routes that ignore the client's position, and refusals. The restored
cluster's is higher, so the client adopted it.

**Fix.** Only a reply whose request passed the position check has the header, which protects every client that follows the manual.
The dashboard also compares positions as integers of any size.

**Cost.** `/health`, `/v1/cluster` and `/v1/account` no longer give a position.

**Test.** `tests/server/test_open_requests.py`: `test_only_a_reply_that_passed_the_position_check_has_a_position`.
`tests/server/test_dashboard_restore.py` restores a cluster under an open page in a real browser.
