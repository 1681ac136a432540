# A remote gate waits behind a chain although slots are idle (open)

**Found** while tracing [a late preparation](rough-times-of-long-preparations.md). One remote gate shares a QPU of four communication
qubits with an unrelated chain of 600. With prefetching it ends after 5.7 s instead of 0.02 s.

**Cause.** A request ranks by its start less its remaining layers. The short one loses to the chain, and each time that its turn comes, the
chain has used every slot in rotation, so its start has moved and it is deferred again, up to 16 times. It is reserved 416th.

**A failed attempt.** In e31ffbd, a ready request with over 16 fewer layers ahead went first if it fitted into an idle slot. That fixed this case and
left single codes unchanged. In 1,500 random circuits, some qubit's exposure halved in 102 and doubled in 33. Two new testers (models) then found regressions:

| Version | Regression |
|---|---|
| e31ffbd | With one or two slots, a remote preparation ran 8 s early. Starvation had kept it late. |
| 9807c68, which repaired that | Requests of a slow link took every slot, and a code took 3.0 s instead of 0.84 s. |
| Both | A code of 3 rounds beside one of 15 started at once and was then starved, for 3.5 times the errors on default hardware. |

A third version still had 14 to 24% more faults from waiting in 3 of 2,000 circuits. Serving one request early is only good if its successors are served too,
which a local rule does not know. The regressions hit more ordinary circuits than the bug does, so the change was undone.

**Tests.** `test_idle_slot_serves_a_gate_beside_a_long_chain` with prefetching and `test_idle_slot_serves_a_slow_link_beside_a_long_chain` are expected to fail.
The regressions' tests remain, and pass.
