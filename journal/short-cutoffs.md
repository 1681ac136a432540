# Hops that take longer than the cutoff

**Problem.** Two hops can swap only while both hold a pair. A hop that started again whenever its pair expired kept its phase for as long
as nothing failed, so two reliable hops could alternate indefinitely, and the better link was refused.
[An earlier fix](bugs/timing/swap-restart-phase.md) gave such routes a fixed period. It needed three thresholds, and was undone because a fast hop
attempted only once in a period, and so missed the late pairs of a slow one.

**Rule.** A route has a due time: when its latest started hop would finish if nothing failed. A hop starts no pair that could expire before
then, and one that cannot be in time for the pairs that are due waits until they expire. Once the due time has passed, nothing waits, so
a fast hop is ready for late pairs as before. The rule has no effect if every hop's shortest time fits in a segment's lifetime, so it needs no threshold.

That lifetime is the cutoff, rounded down to the greatest common divisor of the route's durations. This replaces the special case for equal
unpurified hops. Without it, each expiry shifts a hop by one cutoff, and only the first attempts after a common start can coincide.

**Rejected without a measurement.**

- Starting every unfinished hop again at an expiry. A fast hop would keep erasing the progress of a slow purified one.
- A random delay. A cutoff of 1 us with attempts of 1 ms needs exact alignment.

## Against 0.4.0

700 random routes with 4,096 shots each: 1 to 5 hops, attempts of 0.1 to 10 ms, success probabilities of 0.05 to 0.999, 0 to 2 rounds,
cutoffs of 1 us to 100 ms, a protocol time of 0.7 ms, and attempt limits of none, 1 and 2.

| | 0.4.0 | Now |
|---|---|---|
| Refused | 280 | 255 |
| Of the 419 that both run: over 10% faster, slower | | 23, 5 |
| Over 10% fewer, more attempts | | 49, 3 |
| Best and worst ratio of durations | | 0.35, 1.64 |

No route is refused that has probabilities of 0.9 or more, at most one round and no attempt limit. Many of the other refusals are physical: two rounds,
or one attempt at a time, need a cutoff of at least the partner's shortest time. One route is newly refused. Its hops are equal and unpurified,
so its rule is unchanged. It needs 205 attempts, and the other draws took it past the limit.

**Cost.** The rounded lifetime loses where the cutoff is just below the unit. Hops of 1, 10 and 1 ms with a cutoff of 0.9 ms take 1.64 times as long,
because a fast hop off the grid could meet a slow pair with either of two attempts. Equal hops already paid that.
A scalar model of 5,000 routes without an attempt limit had a worst ratio of 1.85. It refused 2,067 instead of 2,366, and 7 of them newly.

## One attempt at a time: due times fail

With `max_parallel_attempts = 1`, a queued hop's start is not known when it joins the queue, so the due time is too early. In the scalar model:

| Rule for such routes | Routes | Newly refused | Over 1.2 times slower | Worst |
|---|---|---|---|---|
| The due time as above | 5,000 | 4 | 41 | 23 |
| An even hop's time includes its odd neighbours that start with it | 15,000 | 10 | 20 | 2.2 |
| It includes all odd neighbours | 15,000 | 101 | 308 | 57 |
| No due time (kept) | 15,000 | 4 | 1 | 1.5 |

The second rule made 32 routes over 20% faster, but left 9 reliable ones refused that run if nothing fails, against 13. So these routes only queue,
and the last section adds a restart.

## Draws and ticks

A draw's index in the request's stream is now its hop, kind, count and lane. The engine simulates a hop to its end at once, and a simulator
that follows the order of time can still read the same draws. A scalar model that was written from the documented rules gave equal herald times
and attempt totals in all 64 lanes of 203 random routes, including attempt limits, prefetching and `min_pair_fidelity`.

A hop's duration is now an integer product, so its ticks no longer need few enough bits for float32.

**Cost.** Each lane now hashes its own index. Two hops whose pairs expire after one attempt took 1.3 times the CPU time, in a single measurement.

With the new draws, `test_timeline_moves_reach_waits_that_consist_of_many_expired_pairs` gets 0.36 of the exact rate, outside its 0.6 to 1.4.
Its route's rule is unchanged, and 19,200 shots with given `first_draws` have the same times as in 0.4.0. The pilot's other draws change the
estimator's depth from 418 to 450, and so all of its samples. The test itself was wrong. Its model has a stratum of late timelines, of probability 5e-7,
which no move of the main stratum may enter, so splitting alone measured only the rest. On 0.4.0, 71 of 72 runs were below 0.5 of the rate, and one of 25.7 made the test pass.

My first guess was slow mixing, so I built a move that redraws the last retries of the longest request, with a Hastings ratio. It gave 0.37 over 72 runs, and
neither six times the moves nor four times the levels changed that. Without the stratum's boundary, 24 runs gave 1.20 with the old moves and 1.18 with the new one,
both with a deviation of 0.8, so it was not kept. The test now removes the boundary, and keeps its bound and its seeds.

## One attempt at a time: a restart

A queued route that runs if nothing fails can be brought back to that phase by starting it again as a whole. Doing so at every expiry would discard each pair of a slow hop,
and so would a count of all expiries, which a fast hop reaches while a slow one still attempts. The route therefore restarts once *every* hop has joined the queue 16 times,
which wastes at most one pair in 16 of each hop. Hops that take turns on an analyzer can alternate in the same way, and share the rule.
`test_serial_unequal_hops_recover_from_a_failure` now passes. The 700 routes above were not measured again.
