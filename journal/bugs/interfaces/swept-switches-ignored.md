# A swept list of switches was overwritten

**Found by** a tester (a model). With `[network.switch]` and `analyzer_count = 3` above it, the axis
`"network.switch" = [[], [{ analyzer_count = 1 }], [{ analyzer_count = 2 }]]` ran one switch with three analyzers three times, without a message.

**Cause.** A single table is stored as dotted keys. They were applied after the sweep's values, to every switch, and made one if there was none.

**Fix.** When a list replaces `network.switch`, the earlier dotted values become defaults of its entries. A swept or solved dotted key still sets every switch.

Some unknown keys also got wrong advice: `reconfiguration_latency` was told to raise `link.attempt_time`, and a switch's `cutoff` to use `qpus`.

**Test.** `tests/physics/test_switches.py`: `test_swept_switches_replace_the_values_above_the_sweep` and `test_invalid_switch_is_named`.
