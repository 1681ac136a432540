# A remote preparation waited for a pair of unrelated QPUs

**Found.** By a tester (a model). One gate on a slow link between two other QPUs gave a qubit that uses a late Bell pair
1,662 errors in 100,000 shots instead of 20. It now has 5.

**Cause.** A late request was timed from any request whose mean time was early enough, whatever its deviation.

**Fix.** The list schedule records critical paths, through dependencies and queues. A postponed request is timed from a
request on its user's path, and a queued one from a request on its own. A slower request that it can overtake on
another slot counts only with a margin of 4 times the difference of their standard deviations.

**Test.** `test_remote_preparation_does_not_wait_for_an_unrelated_pair`.

**Cost.** Together with [the margin](serial-chain-starts-late.md), that Bell pair has 497 errors; it had 209 without
the slow link, and 3,579 with it. The bits of the unreleased engine 4 change.
