# Solving for a hardware requirement

The rate is smooth along a key only while the plan stays the same, and the planner may change the plan at any value.

| Option | Verdict |
|---|---|
| Fit a curve to all points, with an interval from the fit | Not built: a jump between plans is model error that the interval would not show. |
| Fix one plan for the whole range | Not built: it answers for a plan that `run` would not choose. A plan file gives that on request. |
| Bracket the target with two conclusive measurements | Chosen. Both ends of the interval are measured facts, whatever happens between them. |

Probes aim two half-widths to either side of the target, by monotone interpolation on logarithmic scales. On 300 synthetic curves with
a floor and saturation, that takes 8.0 measurements, both ends included.

Two faults of the first version:

- Far from the target, probes use precision 3. One that landed near the target by chance stayed undecided and widened the interval,
  for example to 4..5 communication qubits where 5 was certain. Such values are now measured again; the ledger reuses their runs.
- Estimates of small circuits are almost exact, so the search went on to intervals of 1% and its ends came within 0.1% of the answer.
  37 of 40 closed-form cases were covered. The aim now has a floor of a third of the requested precision.
