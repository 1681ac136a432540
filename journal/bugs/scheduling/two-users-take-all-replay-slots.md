# Two users' long replays blocked everyone else's samples and plan files

**Found by** a tester (a model), by reading. The test confirmed it: a third user got no reply in 60 s.

**Cause.** A host had 4 replay slots, and each user could take 2.

**Fix.** It has 4 more, only for users who have no running replay. The total stays bounded, because each replay is a subprocess with its own memory.

**Test.** `tests/server/test_replay_slots.py`.

**Cost.** Up to 8 replays use memory at once. A user still waits while 6 or more others hold all slots.
