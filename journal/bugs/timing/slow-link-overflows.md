# Very slow links overflowed picoseconds

**Found.** By a tester, a model: pairs of 1e8 s raised `OverflowError`. The fix's author then saw timers wrap around beyond 9.2e6 s, and saved plans with timers above 100,000 s rejected.

**Cause.** The preparation limit and the timers grow with a pair's time, and are int64 picoseconds.

**Fix.** The planner's policy and plan files share one limit of 500,000 s. **Cost.** A timer that should be longer fires early.

**Test.** `test_pair_time_beyond_63_bits_of_picoseconds` and `test_policy_of_very_slow_links_fits_a_plan_file`.
