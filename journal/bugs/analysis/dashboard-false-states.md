# The dashboard showed old or unknown states as current

**Found by** a tester (a model), in Chromium. Back showed lower counts, a list that had not loaded said "No sweeps", details that
failed to load stayed without a banner, a late reply named another token's user, refused estimates were "done", and an idle user had
a share of 100%.

**Cause.** The page kept data past the view or the token that it was loaded for, swallowed the failure of a detail request, and
titled a decaying sum as a window of one minute.

**Fix.** A change of view drops the other view's data, a refresh includes the details, and an account is adopted only for the
current token. Only completed estimates are done. Shares are among users with work. A killed agent is still listed only as
restarted, which is true: its successor cannot tell a kill from a stop.

**Test.** `tests/server/test_dashboard_states.py`.
