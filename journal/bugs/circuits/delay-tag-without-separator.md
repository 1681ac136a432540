# `I[delay5ms]` silently gave no delay

**Found by** a tester (a model).

**Cause.** Only the whole word `delay` marked a wait. `delay 5ms` and `delay:5ms` were refused, but `delay5ms` and `delay_5ms`
were other tags.

**Fix.** `delay` before a number with a unit of time is refused with the right spelling. Tags such as `delayed` or `delay1` stay
without effect.

**Test.** `test_malformed_wait_is_refused_with_its_line`.

**Cost.** A stored circuit with such a tag is refused when it is run again.
