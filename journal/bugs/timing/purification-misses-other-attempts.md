# A pair that awaited purification missed other links' attempts

An independent tester (a model) found that such a pair was dephased only by its own hop's attempts. With q = 0.2 and one attempt of another link, the first round
failed with 0.2 instead of 0.32. So errors and times were too low, and only a line in the manual said so.

The error changes whether the round succeeds, and so when the request ends. The other attempt may belong to a later request, whose start depends on that end.
A timeline that serves requests in a static order cannot know it.

| Option | Verdict |
|---|---|
| Add the missed errors to the delivered pair | The times stay too low, and the errors become too high, since a round would have removed most of them. |
| Let a purifying QPU attempt for nothing else | Exact, but a sweep from q = 0 to 1e-6 would jump to a several times longer shot, and blame the dephasing. |
| A dynamic arbiter | Exact, at 200 times the cost of a timeline. |
| **Refuse the plans in which it can happen** | Chosen. The reason names the remedy. |

A plan still runs with one attempt slot, which is how a colour centre works, with no spare communication qubit, or with a single hop at the QPU. The test of
`min_pair_fidelity` lost its case with purification, whose input is now refused. With one attempt slot that case failed, rightly: nothing attempts while its pairs are stored,
so their fidelity is 1 and the budget has nothing to do. The tester's case stays as an expected failure.
