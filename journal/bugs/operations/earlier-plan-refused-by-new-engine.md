# A stored plan could not be exported if the new engine refused its hardware

**Found by** a tester (a model), who compared 21 varied configurations before and after a real upgrade from 0.5.0.

**Symptom.** The plan file of a completed configuration gave 409, because two of its overrides set a T2 above twice T1, which engine 8 accepted.

**Cause.** An export compiled the stored plan again, so every check that a later engine adds applied to it.

**Fix.** The plan of an earlier engine is written from the circuit and the stored decisions alone, as its own release wrote it.

**Test.** `test_earlier_plan_is_exported_although_the_current_engine_refuses_its_hardware`.

**Cost.** Like the files that 0.5.0 wrote, such a file does not list the links for which `purification_rounds = "auto"` chose 0 rounds.
