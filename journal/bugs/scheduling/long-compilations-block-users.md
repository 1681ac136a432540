# One user's long searches took every compile slot

Found by a tester (a model). Beside six searches with `plan.effort = 100`, another user finished 2 of 24 small
configurations in 90 s, with 3 CPU seconds against 226.

Causes: every compilation needed a free slot, and none is revoked. Also, a compilation that began among fewer users was
discounted retroactively. A new user starts level with the others, so the discount put that user *ahead* by half of all
that the running compilations had used.

Fix: the long compilations of users who are ahead take no slot from a user who is behind (`Placement._has_slot`). The
discount applies only to new CPU time, and only to a compilation's first 20 s.

Test: `test_a_user_gets_a_share_beside_compilations_of_an_hour`.

Cost: a machine may run more compilations than it has cores, twice as many with two users. It still accepts none once
less than a quarter of its memory is free.

This may also be the untraced run of `load.md`, in which two users on two cores got 2 and 54 CPU seconds. On simulated
machines, compilations of 60 s gave 2 and 58 in the first 30 s before the fix, and 17 and 43 after it.
