# A correct worker kept the ranking of another worker's faulty search

**Found by** a tester (a model), who patched one worker's search. A correct worker that had once planned from that search planned the wrong cut again
after a correct search, and was refuted for it. As an auditor, it confirmed the wrong cut: a sweep completed with 20 ebits per shot instead of 16.

**Cause.** The stage cache held the piloted ranking under the configuration's inputs alone, although it derives from finalists that may be received.

**Fix.** The key also covers the finalists. The planner's other stages read nothing that is received, or have it in their keys.

**Test.** `test_a_received_search_result_changes_no_later_plan`.

**Cost.** One hash of the finalists per plan, which was not timed. No bits change. The leader still offers the faulty search result to workers until it restarts
or evicts it, so each configuration with that search key is planned and sampled twice.
