# What a family's compilations share, and faster searches

Figures are CPU seconds on one thread of an Ice Lake Xeon under a load of 30 to 90, where one run varies by 25%. The circuit is the memory of distance 31 and 54 rounds.
Unless stated, old and new code ran at the same time on one core, which cancels the load but also makes both lose their caches.

## Problem

On 1,000 cores, searches, plans, their audits and rebuilds take 15% of a sweep's CPU time, and its first 25 s ([where-the-time-goes.md](where-the-time-goes.md)).

The correctness fixes since 0.5.0 had not been timed. These are means over the six options of the reference sweep on 40 and 64 QPUs, on two cores side by side:

| Task | 0.5.0 | With the fixes |
|---|--:|--:|
| A search | 13.3 | 13.5 |
| A new plan, with its search | 22.4 | 23.2 |
| A further fidelity | 5.8 | 6.0 |
| A machine's first rebuild | 5.8 | 5.7 |

So there was no regression beyond the noise. A subprocess is a fork with every kernel loaded, so imports cost nothing.
A further fidelity took 2.3 s in kernels, 2.0 in NumPy and 0.85 in the operating system, most of that for clearing pages. Its largest line, the decoder's tables, took a fifth.
A search with `remote_gate = "state"` took 17 s, of which 7 chose the policies of 12 trials.

## Kept

A *hit* is a compilation that finds another member's stages in `call_cached`.

| Change | Its own gain | Results |
|---|---|---|
| The cached policy includes its grouped schedule | 0.17 to 0.28 in a hit, by profiles | Equal |
| The pilot is cached. Its key omits the errors of pairs that are never stored, which are NaN there so that any use would show | 0.25 in a hit. Both bases share it | Equal |
| The error model has two stages, and the pairs' errors come last | 0.45 to 0.10 in a hit, and 0.08 more in a miss | The last digits of `defect_count` |
| Far rows: groups are formed before the threads split them, and the search converges near the sources first | 0.65 to 0.53, and deep tables 1.17 to 0.95 | Fuller rows, see below |
| The annealer prefetches proposals and entries, and a proposal has its own variables | 0.58 to 0.41 on recorded stages, at the median | Equal |
| Its charges accumulate in an array that fits the first cache | With the previous row, 0.59 to 0.40 in the mean and 0.37 to 0.22 at best | Equal |
| A walk sum skips the edges that no walk can reach and return from, and prefetches its history | A gradient takes 0.74, 0.59 and 0.69 of the time at distances 31, 47 and 61 | The last bit |
| Prices take three kernel calls instead of about 60 NumPy operations | 0.45 to 0.2 in a search, by profiles | The last bits |
| The order simulation holds its pools and tasks as pointers, and keeps no list of tasks | Three simulations: 1.39 to 0.80 | Equal |
| Expensive trials of state teleportation inherit whether ancillas have timers. They had them in all 68 trials of five searches | One of about six sampled schedules a trial, not isolated | Equal in those searches |
| The verifier follows the qubits in one kernel | 0.41 to 0.21, by profiles | Equal |
| Kernels for the frames' channels, the factors of channels and the cut bound | About 0.1, 0.05 and 0.07, by profiles | Equal |
| With threads, the input's matchability is judged beside planning | Takes 0.45 s off the critical path in a trace; not timed | Equal |
| No cache entry takes over half of the cache | None here. Beyond six times this size, a compilation's stages would evict each other | Equal |

Plans and programs had equal digests on 13 small circuits of other kinds, and in five reference families, until the walk sums' edges were sorted.
That changed one plan of the ten that were compared again, at a predicted rate of 0.18 against 0.21. With and without the skipping, its 13,647 sums were equal, so rounding decided a tie.

`test_budget_that_a_restricted_option_meets_keeps_its_accuracy` failed once the new link kernel had changed its plans, with 98 errors against 73 and a bound of 1.3 times.
A million shots gave 1,512 against 1,583, so its sample was too small. It now takes six times the shots, with the same bound and seed.

A family's cache entries grew from about 100 MB to about 150 MB. The limit of 512 MiB holds three families.

### The rows' length matters more than their cost

A part of 1,650 nodes needed 52 groups of sources and had 88 to 97, because each part's last rounds left scattered nodes. Every node was also expanded about six times,
since a correction near the sources repeated the whole outer wave. Taking the lowest changed rank first makes that 2.2 to 2.4 times.

| A lane stops at this share of the rows' capacity | Entries of a shallow node | Decoding time, shallow and deep tables |
|---|--:|---|
| The former search | 214 | 1 |
| 2/3 | 205 | 1.03 to 1.07, and 0.98 to 1.00 |
| 5/6 (kept) | 237 | 0.99, and 0.96 to 0.99 |
| All | 240 | 0.99, and 0.96 to 0.99 |

Two copies of one table differed by up to 2.6%. A million shots take 100 s to decode, so the fuller rows were kept, although 2/3 builds in 0.65 of the former time and 5/6 in 0.81.

## What failed

| Tried | Result |
|---|---|
| Starting each group's radius at that of its first node | 1.4 times slower. Those nodes lie at the boundary, where few paths are useful, so their radius is three times too large for the others |
| Touching a node without a branch | No gain |
| A walk step with 20 instructions instead of about 27, and fused multiply-adds in the join | 0.88 to 1.0 of the time. The guess that loads wait for earlier stores was wrong again |
| `glibc.malloc.hugetlb=1` | 5% less time, and 12% more memory in a first rebuild |
| `MALLOC_MMAP_MAX_=0`, at distance 61 | Within 4%, and 7 to 14% more memory |

## Result

`throughput.preparation --fidelities 0.97 0.96`, three times, under a load of 80 to 90. Its rebuilds now build the decoder's model, as a worker's do.
The later version also has the new link kernel, so its plan differs. Each target was half the time, and each is **missed**.

| Task | Before | After | Ratio | Peak MiB, before and after |
|---|---|---|--:|---|
| A new plan, with its search | 25.8, 23.6, 24.6 | 21.3, 19.4, 20.5 | 0.83 | 630, 621 |
| A further fidelity | 6.6, 5.2, 6.5 | 5.1, 4.3, 5.0 | 0.78 | 562, 545 |
| A first rebuild | 6.0, 5.3, 6.0 | 5.9, 5.1, 5.4 | 0.95 | 577, 575 |
| A rebuild at a further fidelity | 4.2, 3.4, 4.1 | 2.9, 2.5, 2.8 | 0.70 | 552, 512 |

These ratios are from single runs, before the walk sums skipped edges:

| Circuit | Search | Further fidelity | First rebuild | Further rebuild |
|---|--:|--:|--:|--:|
| Four reference families, two with `state` | 0.78 to 0.86 | 0.68 to 0.99 | 0.95 to 1.04 | 0.67 to 0.80 |
| Distance 61 and 40 rounds on 200 QPUs, on two cores | 0.81 | 0.67 | 0.82 | 0.64 |
| Distance 15 on 12 QPUs | 0.86 | 0.90 | 0.92 | 0.94 |
| Distance 7 on 4 QPUs | 0.89 | 0.93 | 1.0 | 1.0 |

The wall time with threads was not compared, because no cores were idle. Before the last three changes to the search, five threads took 6.7 s for a search with `auto` and 8.9 s with `state`.
A further fidelity took 2.7 s, a first rebuild 3.9 s and a further one 1.7 s.

## What remains

- **A search** is annealing (a third), walk sums (a fifth) and trials. No line of the annealer now has over 4% of its time. With state teleportation, the best order and postponement differ between
  candidates, so trials cannot inherit them. Its four rungs and their trials run one after another, with two to four tasks each.
- **A machine's first compilation of a family** chooses the policy, and now also writes 50 MB more to the cache. Only a policy that travels would remove that ([compilation-time.md](compilation-time.md#rejected)).
- **A hit** spends a third on the tables, and 0.4 to 1.2 s in the operating system, for about 300 MB of new memory and 90 to 140 MB of files. No other line has over 3%.
- A plan under a budget still takes about seven searches. A failing configuration still compiles twice, which keeps one faulty machine from failing it.
