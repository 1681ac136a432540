"""Logical error rates below the reach of sampling: a prediction, and unbiased estimates.

docs/estimates.md introduces the three parts of a run. A pilot on one core chooses the size of a
run. With `matching` or `pymatching`, splitting changes one fault at a time and repairs the exact
matching nearby. Other decoders decode the whole shot again. Runs plant the listed chains that fail,
and move their faults to reach similar chains that the list lacks.

Two kinds of failure get a splitting of their own, and a shot counts in only one.

- A code that first fails at higher noise than the rest of the circuit. Only its faults are raised.
  Codes are the independent parts of a circuit, and within a part, the logical paths whose
  probabilities grow alike with the noise.
- Shots with rarely late or early pairs, in which qubits or stored pairs wait that usually do not.
  The run stretches the link times until such shots are common, and shortens them again in levels.
  This reaches probabilities down to 1e-18. For early pairs and races between links, it instead
  subtracts a shrinking number of attempts from every pair. For reliable links and purification it
  adds retries, and for rare expiry it shortens the cutoff. Where a slower link hides late pairs
  from stretching, it multiplies all numbers of attempts. Shots with two, three or more late pairs
  at once are separate kinds. Each kind also gets its own planted paths, listed chains and codes.
  The search follows such a wait until it finds no longer one, or the probability is below a
  thousandth of the rate. Three pilots must agree on that. If it cannot follow the wait, the
  estimate is `refused`, unless the logical paths or a sample show that even the longest waits add
  under 1% to the rate. That bound also ends the search for several late pairs at once, and any
  search after 16 steps. Shots with waits of two or more causes at once are further kinds.

Raised noise adds the same probability to each case of an exclusive channel, so that it erases
nearly every qubit that can be erased, and flips half of them.

Each run also moves its planted failures at the real noise, which measures splitting's share a
second time. If that is significantly higher, the estimate uses it. Otherwise the interval is
widened to include the nearest part of it.

An estimate is a conflict in four cases:

- The sampled count has a probability below 1e-4 at every rate in the interval.
- The interval ends below half of the probability of the faults that fail by themselves.
- The interval ends below a hundredth of `predicted_error_rate` to the power 1.5, unless at least 10
  sampled errors have an interval that reaches down to it. This applies to plain matching.
- Paths or chains find a kind of failure that splitting misses, and cover only part of it.

The method has these limits:

- The search for chains is a sample. It tries unusual faults first, and refuses if the untried ones
  seem to hold a tenth of the rate.
- At distance 31, planted paths have under 2% of the rate, so they hardly check splitting.
- Two kinds of logical error on the same detectors, or in joined codes whose faults flip more than
  two detectors, share one splitting. If raised noise hides one, it is found only up to the length
  of planted paths or listed chains.
- The search for early pairs, races, rare retries and rare expiry is a sample too. It follows waits
  that make the logical paths of some length 100 times likelier to fail, or the faults of one
  failure 100 times likelier together. The latter applies to faults that are on no planted path,
  flip three or more detectors, or gain over 1% in probability.
- A search for late pairs that has not ended after 64 steps makes the estimate `refused`.
- A shot keeps the draws of 16,384 elementary pairs, up to 4,096 for one request, or else 8 for each
  request. Longer runs of expired pairs are reached only by chance.
- If splitting sees a kind of failure only rarely, one run can be far above the mean. The estimate
  then needs hundreds of runs.
- The moves from listed chains end after 1,024 steps, or a predicted 40 s. If their second half
  still has over 15% of the rate, the estimate is a `conflict`.
- A run's time grows with the faults in a shot, and with the square of the rate's logarithm.

See journal/estimator-splitting.md, estimator-hidden-modes.md, estimator-thresholds.md and
estimator-cost.md.
"""
