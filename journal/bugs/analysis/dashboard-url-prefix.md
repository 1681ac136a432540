# `dashboard` dropped an endpoint's path prefix

**Found by** a tester (a model), behind a proxy.

**Cause.** The address was the root of the host that answered.

**Fix.** It is resolved relative to the request's path.

**Test.** `tests/cli/test_dashboard_url.py`.
