# Dephasing during attempts

## The problem

`qpu.attempt_dephasing` needs the number of a QPU's attempts within each wait of each shot. The link program runs in the order of
requests, not of time, so a later request can attempt during a wait that has already been processed. Nothing can be drawn before the last step.
Waits of constant length vary too, so the reference circuit has 643,000 sites.

## The rule

An attempt acts at its end, on the intervals (start, end] in which qubits decohere. That needs no case for concurrency, prefetching or
expiry, gives the closed form for one pair, and keeps a new pair from feeling its own attempt. Attempts of no duration have no order and are refused.

Two decisions would depend on later requests: a purification round's outcome, and `min_pair_fidelity`.

| Option | Verdict |
|---|---|
| A round counts only its own hop's attempts | Built first. It made the errors too low wherever the QPU attempted for other pairs. |
| Refuse such plans | Built second, in `check_purified_hops` before commit dd3c7a87. It refused most plans with purification. |
| **A swapped or purified request takes all attempt slots of a QPU that dephases and purifies, and its hops there take turns** | Chosen. It is exact, and a policy that a controller can follow. But q = 1e-12 changes the times of such a plan. |

The fidelity limit assumes the most attempts possible, so no pair is used below it.

As claims of every slot, the rule would cost the cube of the communication qubits, because a pool keeps all intervals of unfinished requests. It is instead a readers-writer lock of two pools with one slot.
The event simulator counts all attempts of a round's QPUs, and checks after the shot that the round missed none.
With `purification_rounds = "auto"`, seven of eight distance-5 plans had a predicted error rate at most that of the better of 0 and 1 rounds. On a line at q = 1e-4 and fidelity 0.93 it was 1.34 times that.

## Speed

CPU microseconds for the links of one reference shot on 64 QPUs with the baseline plan, on a machine with a load of 40 to 90 on 32 cores.
They are about 200 without dephasing, and frames add 13 to 24 in every case. At q = 1e-6 a shot has 31 such errors, and at 1e-5 it has 310.

| Step | q = 1e-6 | q = 1e-5 |
|---|---|---|
| Keep every clock, index the log after the last step, and test a bound at each site | 1,105 to 1,175 | 1,779 to 1,853 |
| Draw candidates in each segment, reuse registers, and link the log's blocks while it is written | 451 to 512 | 943 to 1,052 |
| Borrowers' runs share rows, other rows bypass the cache, and blocks have 16 runs | 465 to 468 | 842 to 869 |
| Prefetch the blocks of the next candidates, with 12 runs a block | 385 to 435 | 773 to 788 |
| Stop a count once it decides its candidate | 373 to 472 | 652 to 784 |
| Rejected: one update of the bounds for both runs of a borrower | 400 to 422 | 691 to 743 |

Links and frames together cost 1.7 times as much at q = 1e-7, 1.9 to 2.0 at 1e-6, 3.3 to 3.5 at 1e-5 and about 14 at 1e-4 (1.5, 1.9, 3.1 and 12 against
one slow run without dephasing). **The target of 1.5 is missed.** Writing the log costs about 130 us at any q, and a candidate about 0.7 us, mostly in cache misses.
Members of a shared timeline write one log. Pairs that wait in memory are always counted exactly, for their fidelity; that cost was not measured.
Without dephasing, alternating runs gave 164 to 199 us before and 161 to 216 us after.

- Wrong guess: that the log's cost was memory traffic. Storing 37% fewer rows, without the cache, saved only about 25 us.
- Not built: points in time that are drawn in advance for each QPU would need no log, but a comparison at every site and run.
- The pilot counts every wait, at about 1 us for 64 shots. That raised planning from 9 to 28 s, so large circuits now use 64 pilot shots for it.
  The default plan takes 20 s instead of 18 s.

### Stored pairs and frequent errors

The figures above are without prefetching. With it, counting every stored pair's attempts took 1,950 us a shot at any q. Microseconds a shot on 52 QPUs, medians of three alternating runs at a load of 80:

| Case | Without dephasing | Before | After | Change |
|---|---|---|---|---|
| q = 1e-6, prefetching | 200 | 2,309 | 560 | Bounds on stored pairs |
| q = 1e-6 | 152 | 357 | 347 | One vector for a block's runs |
| q = 1e-5 | 152 | 653 | 536 | The same |
| q = 1e-4 | 152 | 2,972 | 1,928 | The same |

- A pair's attempts are counted only in lanes where an upper bound leaves its error open, or could make it the worst pair so far. The errors and the lowest fidelity keep their bits.
  The mean fidelity takes up to every 64th pair from a random offset. Over 1,024 shots, that moved the mean infidelity by 2.5e-6 of itself.
- A candidate needs one lane of about 30 runs, which one vector for each block now gathers. Its prefetches are skipped where candidates are dense.
- Wrong at first: with that vector, a shot at q = 1e-4 took 1.4 times as long as with the loop. It read four integers past its scales, and those denormal floats stalled two multiplications.
- Prefetching the pairs' times took their pass from 150 to 142 us, which is within the noise.

**The target of 1.5 is still missed**, at 2.3, 3.5 and 13 times for the three strengths, and 2.8 with prefetching. The log alone costs 100 us and slows the timeline by 40, which is 1.9 times without any error.
An error costs 0.5 us. Even at the 0.06 us of an ordinary waiting error, the 3,300 errors of q = 1e-4 would be 2.3 times.

QPU failures were measured in the same runs, and not changed. They cost 1.4, 1.6 and 3.5 times at 0.5, 5 and 48 failures a shot. Of that, 43 us bound each block's times, and each failure costs 7 us.

## A defect that the event simulator found

With a tick of 1 ns, float32 lost the half tick that decides whether an attempt ends exactly at the start of a wait. Such ties are the usual
case, because operations start at heralds. The count now has a relative margin too.

## The fault part of a shared timeline

Ten reference members took 355 us a shot, against about 210 for one: 16 us for each further member. About half of that is the loop over
candidates, of which a shot draws 546 for 97 errors. Fewer candidates would change the sampled bits, so it was left as it is.
