# Local rounds ran slower after one remote gate

**Found.** By a tester, a model. A distance-5 memory of 2,000 rounds on one QPU took 3.66 s after one pair of 4 ms,
against 2.74 s uncut and 2.76 s after a pair of 20 ms. The faster link had twice the errors.

**Cause.** Each block was allowed 1/8 of a pair's time against rough times that held no earlier block's delay. Where two
clocks met in a patch, every round made new blocks, and their delays added up. Rounding each block's start up to a tick
added up likewise, and the samples that order requests made fixed pair times queue.

**Fix.** Every clock carries its rough time with the delays so far. A block that would miss a deadline by more than the
tolerance is split into single tasks, which are exact. A block's clock is rounded down and its tasks add the remainder.
The order's samples have each pair's own standard deviation. A clock for every task would be exact in every shot, but
needs a step for nearly every gate; it was not built.

**Test.** `tests/physics/test_longest_path.py` compares every measurement of seeded long circuits with a longest path
computed from Stim's instructions, and the time of local rounds after random waits with the uncut circuit.

**Cost.** The reference circuit, on the same plans as 0.3.0. Errors are predicted X rates:

| Plan | Steps, before and after | Seconds a shot | Errors |
|---|---|---|---|
| Default, 48 QPUs | 79,188, 92,155 | 7.610, 7.607 | 3.93e-3, 3.92e-3 |
| Default, 64 QPUs | 87,582, 96,795 | 7.074, 7.061 | 6.15e-3, 5.86e-3 |
| `graph` and `state`, 40 QPUs | 138,017, 147,390 | 19.16, 19.08 | 0.50, 0.50 |

Link CPU time of the baseline plan on 48 QPUs, best of three in each of three alternations on a loaded machine: 43, 63
and 44 us a shot before, and 44, 50 and 68 after. The load hides any difference below about 50%.

The search follows its pilots, so the default plans changed too. Sampled X plus Z rates, from `planner reference`, each
about ±7%: 1.27e-3 before and 1.04e-3 after on 48 QPUs (7.61 and 7.79 s a shot), and 2.07e-3 and 1.28e-3 on 64 (7.07 and
6.78 s). That is within the planner's scatter. `graph` with `state` on 40 QPUs went from 19.2 to 21.0 s.
