# One damaged program gave wrong counts to the others on its timeline

**Found by** a tester (a model), after the [first fix](damaged-program-cache.md). The damaged configuration was rebuilt, and two
others completed with other shots.

**Cause.** A link group reads the timeline and the idle sites of its first member, but each result is verified against its own
directory only.

**Fix.** A member joins a group only if the arrays that stand for its own are equal to them, and the group compares them again
before its last output. Each member's own checksums then cover everything that it used.

**Test.** `tests/gangs/test_link_groups.py`: `test_a_damaged_member_changes_no_other_result`.

**Cost.** Two comparisons of those arrays for each member and range of shots.
