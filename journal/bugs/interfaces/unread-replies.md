# Unread replies stayed in memory without limit

**Found by** a tester (a model). 40 unread replies of samples held 981 MiB for good.

**Cause.** A reply left its user's slot before it was sent, and sending had no timeout.

**Fix.** A connection that takes no 512 KiB in 60 s is dropped. While 256 MiB of a user's replies are unsent, that user's reads
get 429.

**Test.** `tests/server/test_open_requests.py`: `test_unread_replies_are_bounded_for_each_user`.
