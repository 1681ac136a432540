# One user's slow uploads blocked everybody else's

**Found by** a tester (a model) who read the new memory budget of uploads. No release had it.

**Symptom.** One user declared bodies of 256 and 128 MiB, and sent 2 MiB of each and then a byte a second. Another user's submission of 2 MB had no reply after 45 s.

**Cause.** An upload reserves its declared size, or 256 MiB if it has none, and one user could reserve all 384 MiB.

**Fix.** The budget is two submissions of the largest size, and a user holds half of it at most. Two users with slow uploads of that size can still delay the others.

**Cost.** A host may hold 128 MiB more of uploads, and one user's large uploads run one after another.

**Test.** `test_a_users_slow_uploads_leave_memory_for_another_user`.
