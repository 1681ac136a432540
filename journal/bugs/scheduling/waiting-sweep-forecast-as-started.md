# A waiting sweep was forecast as started

**Found by** a full test run, before any release had it: the dashboard showed `started` for two minutes for a sweep behind one of higher priority.

**Cause,** by reading, since it did not repeat. The forecast gave a sweep the cores of every machine whose latest serial family was its own. A machine keeps that family
while it runs an earlier sweep of the same user that is not serial.

**Fix.** Only a foreground sweep gets those cores.

**Test.** `tests/forecasts/test_forecaster.py`: `test_a_serial_family_of_a_later_sweep_waits_for_the_earlier_one`.
