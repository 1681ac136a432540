# Checking the main job's rates

## Problem

The main job compared logical error rates with sinter's and allowed a factor of 2, between two 99.99% intervals.
sinter manages a few thousand reference shots in a short run, and most configurations then have no error, so the
check passed whatever the engine did.

## Options

| Option | Verdict |
|---|---|
| More of sinter's shots | Rates of 1e-6 need days. |
| Detection events per shot against Stim's sampler | Chosen. A reference shot has thousands, so 10,000 shots resolve 0.1%. They differed by at most 0.11% in 18 configurations at distance 11, and by 0.07% in six at distance 31. |
| A smaller factor | 1.25, with an exact conditional test. At distance 11, rates with over 2,000 errors differed by at most 3%, so mean waits matter little. |

A configuration with under 30 of sinter's errors is now reported as such, not as consistent.

## Ties move a rate by 6%

Extending the exact check from one plan to four found a difference. At distance 5, in the Z basis with gate
teleportation, qpunet had 69,360 errors in 10^7 shots and sinter 65,612. Errors in 2^22 shots:

| Shots from | Decoder | Errors |
|---|---|--:|
| Stim | PyMatching on Stim's weights | 27,627 |
| qpunet | PyMatching on Stim's weights | 27,766 |
| qpunet | PyMatching on qpunet's integer weights | 26,790 |
| qpunet | qpunet's matcher on the same weights | 29,242 |

So sampling agrees. On the same weights the two decoders predicted differently in 1,334 of 300,000 shots, and
every shot's matchings had equal weight. A small regular graph has many exact ties between logical classes,
and each decoder breaks them in its own way. The exact check therefore uses `pymatching-correlated`, which is
the same on both sides, and allows the default decoder 10%.
