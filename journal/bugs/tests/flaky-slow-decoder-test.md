# A test of slow decoders waited for CPU time that it might never get

**Problem.** `test_several_slow_configurations_leave_a_node_to_others` timed out beside two busy loops on one core, also in 0.4.0.

**Cause.** The test started three looping decoders, and waited until each had used 1 s of CPU. The second and the third only ever run
on the reserved node, which is killed once a step has lasted 2 s. They then wait behind the first for good. With less than half a
core they never reach 1 s. The log showed the test in that wait, before it had started the other user's batch.

**Fix.** The test waits until the pool has seen each program block a node. The pool first counts a step's CPU time on the same tick,
so on an idle machine the other user's batch starts when it did before. The timeout and the assertion are unchanged.
Beside the same busy loops the old test failed in its one run, and the new one passed 5 of 5 in about 16 s.

**Seen and left.** The reserved eighth is chosen among the connected nodes. While a killed node restarts, the next one counts as
reserved, and is killed too if it is in a long step. That repeats a slow decoder's step and changes no result. Killing only nodes that
were reserved when the attempt started would avoid it, but would free no node while the reserved one is paused.

**The new test is as strict.** It fails if the pool kills no reserved node, and if it reserves none.
