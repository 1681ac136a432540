# A waiting sweep was always forecast to end in 1 s

**Found by** a tester (a model), after 36 of 40 real workers lost power. Small sweeps then took 86 to 357 s.

**Cause**, read from the code. The model gave a new sweep whole cores at once, without audits, whatever had happened to it so far. A forecast that was not renewed also ran down to 0.3 s and stayed there.

**Fix.** A small sweep that has had no CPU time for t seconds needs at least t more, and so does a forecast that is t seconds overdue.
Serial steps include audits, and run at the cluster's measured efficiency. The virtual cluster does not reproduce the long waits, and no real mass loss has checked this.

**Tests.** `test_a_stalled_sweep_is_not_about_to_end` and `test_an_overdue_forecast_grows_while_the_leader_sends_no_other`.
