# Two bounds of the scheduler's tests had been loosened

Found by a review of the history.

**Batches before a late plan, 10 lowered to 5.** The old bound was right. With three compilations on eight cores, one batch
ran and four cores were idle. The load of compilations, of which 0.75 fills a machine, was compared with 0.4, the load
of batches that fills it. `_has_idle_cores` now compares the batches with the cores that the compilations leave. The bound of
`test_a_late_plan_joins_the_others_at_their_current_batch` is 10 again. Cost: those batches' timelines run twice, on idle cores.

**Compiled but unfinished configurations, 4 raised to 8.** The old bound sampled one instant. The test's machine has eight cores
and at first nothing to run, so a scheduler that leaves no core idle compiles eight configurations. Since they all cost the same,
the count then falls from 8 to 0 every 260 s, and is 6 at the sampled 600 s. The test now holds 8 at every second, which
the old one did not. It also holds the mean over two periods to 4.5, the mean of 1 to 8, which only finishing them one after another gives.
