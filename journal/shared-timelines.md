# One timeline for several configurations

## Problem

The reference sweep has about 49 distinct timelines and computed 300, because all random streams had one key.
Links took 83 of the 264 us of a shot.

Times here are CPU microseconds a shot at reference size. They are from a 32-vCPU Zen 5 machine at a load of 30 to 70,
where the best of several repeats still varies by 30%.

## Design

The link program is now a timeline part and a fault part. A first version hashed the old program with the error fields masked,
which would have shared wrongly as soon as someone added a field. Now the kernel that computes times has only the timeline part
to read, and lowering copies errors into it only where they act: under purification and `min_pair_fidelity`.

| Decision | Rejected, and why |
|---|---|
| Every member draws its errors after each segment of 64 steps | Storing all clocks for later: 10 MB for 64 shots, beyond the L2 cache. |
| A member is a record of addresses | A tuple of arrays compiles again for each group size. Concatenated tables must be copied, and rebuilt when a member leaves. |
| Keys are XORs of hashes, and `link.bin` holds the difference between its two keys | A second key in every plan, lease and replay, which could disagree with the program. |
| Attempts that start in one iteration of the event loop form a group | A group object with its own life cycle. This way, retries after one failure share again by themselves. |

A swapped pair's fidelity depends on the member, but swapping and ageing commute. The timeline therefore only adds up
storage times, and each member applies its own rates at the end. That also made a lone grid faster.

## The part for each member

This sampler was replaced; see [timeline-kernel.md](timeline-kernel.md).

A shot has about 550 candidates for 135 waiting errors. Baseline plan on 40 QPUs:

| Sampler | Alone | Each further member |
|---|---|---|
| Each candidate tested and appended at once, no prefetch | 97 to 102 | 19 |
| **Candidates noted at fixed addresses, tested 64 at a time, sites prefetched** | 44 | 7 |

The wrong guess was that the processor would overlap the cache misses on the sites by itself. It took 90 ns a candidate, probably because
each append's address depended on the previous miss. The two changes were not measured apart. Of the 7 us, taking candidates is 4, sorting
events 1, testing 0.8 and drawing 0.6. At about 35 instructions a candidate, the estimated floor is 3. The gap is 2% of a shot with decoding.

## Result

`python -m benchmarks.throughput.shared_links`, 52 QPUs, best and median of seven, for each member:

| Plan | Alone | In a group of ten |
|---|---|---|
| Baseline | 54, 55 | 9.6, 10.8 |
| With prefetching | 68, 73 | 15.2, 16.6 |
| On a grid | 101, 105 | 31.7, 32.7 |

Prefetching took 89 alone and 21 in a group before its requests were unrolled and members with one T2 shared the decay factor.

A lone configuration against e535cc0, the best of five in each of three alternations:

| Plan | e535cc0 | Now |
|---|---|---|
| Gates, 40 QPUs | 47, 79, 76 | 58, 40, 43 |
| Defaults, 52 QPUs | 56, 72, 77 | 86, 64, 68 |
| States, 64 QPUs | 70, 92, 90 | 79, 69, 80 |
| Gates with prefetching, 40 QPUs | 80, 95, 69 | 62, 66, 68 |
| Grid, 48 QPUs | 159, 214, 207 | 112, 119, 145 |

The first three rows are equal within the noise. Through `qpunet run` on 8 cores, both bases at five fidelities took 14 to 24 us
for links, 30 to 41 for QPUs and 49 to 298 for decoders. At distance 11, links took 2.53 alone and 0.57 in the sweep, and the digests
were equal alone, in the sweep and with 14 nodes killed.

## What kept configurations from sharing

- **Memory.** A reference batch needs 770 MB, so the first version shared nothing on 4 GiB and pairs on 8 GiB. Link events are only
  8 MB of that. All members' links now run first, and QPU nodes hold the events until the member gets its memory.
- **Rounding.** On a grid, float sums of equal link costs broke ties between routes, so eight fidelities gave four timelines.
  Costs are now multiples of 2^-40, whose sums are exact.
- **Timers.** Retries that each polled for a restarted node woke apart, and split a group of four into 1, 1 and 2.

## Correlation

`docs/physical-model.md` has the figures. The correlation between two configurations' logical errors was 0.07 to 1.6 times their error rate where
waiting was the only noise, at most 0.058, and was not detectable with default noise. It is positive, so it makes intervals of
differences conservative and those of sums too narrow, by at most 3% for two configurations in these cases.

## Not shared, and not gained

- Configurations that differ only in their decoder have equal records, so one QPU run could serve them. That would save 30 us beside
  decoders that mostly take far longer, and would tie their retries together. Not built.
- Sharing local faults between fidelities would make a configuration's shots depend on more than its own key.
- In a group, a profile of all nodes has decoder kernels at 75%, QPU kernels at 9%, system time at 7% and Python at 5%.
  The QPU nodes' Python is flat: no function has over 2% of their time.
- Transparent huge pages for malloc, against the first batch's page faults, raised the QPUs' system time from 21-32 to 121-143.

## What is left, at release 0.5.0

On a Xeon with AVX-512 at a load of 70, the fifth of the reference sweep has nine timelines: six with 8 or 10 members, and three with 2, because `auto` chooses other plans at
fidelity 0.99. A timeline takes 171 to 231 us, and each further member 11 to 17. Perfect sharing would thus give 43 us a shot, of which 28 are timelines. A whole sweep on a Zen 3 had 56.

In a group of eight, joins and requests take 58%, drawing 6%, and taking candidates 28%. A member has about 700 candidates for 109 errors. Choosing a step by a prefix sum and then a site
would leave about 230, each with a binary search, and would add a store to every step. That is an estimated 1% of a shot, so it was not built.

A profile of all processes, for ten configurations with `graph` and `state` on four cores: decoder kernels 46%, link kernels 19%, QPU kernels 8.5%, the QPU nodes' Python 7% for 2,283 messages a
batch, and 1.5% for the comparison of the members' timelines. That comparison wrote one byte for each byte that it read. With words it takes 7 us a shot for a group of ten and a slice of one tile, instead of 13 to 15.
