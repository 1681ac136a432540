# A remote gate waited behind a chain although slots were idle

**Found** while tracing [a late preparation](bug-rough-times-of-long-preparations.md). One remote gate shared a QPU of four communication
qubits with an unrelated chain of 600. With prefetching it ended after 5.7 s instead of 0.02 s.

**Cause.** A request ranks by its start less its remaining layers. The short one lost to the chain, and each time that its turn came, the
chain had used every slot in rotation, so its start had moved and it was deferred again, up to 16 times. It was reserved 416th.

**Fix.** Before a request is ordered, a ready one at the same QPU goes first if it can end before that request starts, and has over 16 fewer
layers ahead. The second condition keeps the order of codes, whose requests at one QPU are a few layers apart. Ranks by time alone for
circuits without contention were the alternative, but would leave the bug wherever a pool is ever contended.

**Test.** `test_idle_slot_serves_a_gate_beside_a_long_chain`.

**Cost.** In 1,500 random circuits of six qubits, with both fixes, some qubit's exposure halved in 102 and doubled in 33. In those of the 33
that were read, a gate or a measurement now runs as soon as its qubits allow, and the qubits then wait for their next use. 28 shots became
over 5% shorter, and one 14% longer.

**Review.** A new tester (a model) found a regression: with one or two slots, a preparation's request moved to the start of the shot, 8 s early, where the order
that postpones it was rejected. Starvation had kept it late. Such a request now fills no idle slot. A gate on a slower link also still starved, because no slot
idled for its whole time. With a second slot, the chain's own pair time now suffices. The tests are `test_backfill_does_not_start_a_remote_preparation_early`
and `test_idle_slot_serves_a_slow_link_beside_a_long_chain`. The doubled exposures fell from 33 to 30.
