# The output of `solve` shaded hardware that misses, and dropped units

**Found by** a tester (a model), in a browser. A partition that was measured to miss lay under "Shaded hardware suffices". An interval
read "0.002243 to 4.24 ms", an axis labelled 3 s, 30 s and 300 s as "3", and a note gave an estimate without `est.`.

**Cause.** One polygon joined all configurations that reached the target, from `value` on. A time of over three digits was printed
as bare seconds.

**Fix.** Each configuration has its own band, over the consecutive measurements that meet the target. Every time has its unit,
logarithmic axes have whole labels, and notes mark estimates.

**Test.** `tests/cli/test_solve.py`: `test_report_shades_only_hardware_that_was_measured_to_suffice`,
`test_each_time_is_printed_with_its_unit` and `test_range_that_suffices_up_to_the_ideal_value_gives_its_other_end`.
