# A color code's estimate was refused for "over 16 kinds" of late pairs

**Found by** a tester (a model), at distance 5 and noise 1e-5, with purified links that succeed with probability 0.999.

**Cause.** A retry raises about 280 faults there. Each step of the search raises the thresholds of only the few that its sample shows, so
the probability stayed near 1e-5 for many steps. The search allowed 16, and ended only below a thousandth of the rate.

**Fix.** It may take 64 steps. From the 16th on, it also ends if the last three probabilities are so low that the longest waits on all
remaining faults at once add under 1% to the rate. Later steps only raise thresholds, so that bound covers them too. Three steps are
compared because consecutive estimates differed by 10 times. The remaining timelines stay in the stratum that contains them.

An estimate that was not refused has the same bits, so the estimator's version stays.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_color_code_with_minor_retries_is_not_refused`. Three runs gave 7.3e-6 to 8.1e-6,
and 20,000,000 shots of `qpunet run` gave 8.2e-6, with an interval of 6.9e-6 to 9.5e-6.

**Cost.** On a loaded machine, that pilot took about 100 s and a run 48 s.
