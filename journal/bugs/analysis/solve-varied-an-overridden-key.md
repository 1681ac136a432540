# `solve` varied a key that overrides replaced

**Found by** a tester (a model). With an override on the only link, `link.fidelity = 0.25` was measured to suffice. So was `qpu.protocol_error = 0.5` on one QPU.

**Cause.** The check for keys without effect was a short list.

**Fix.** The resolved values of all links and QPUs must differ between the ends. Keys of protocols, pairs and plans need a second QPU.

**Cost.** Two hardware tables before the search.

**Test.** `test_key_that_is_replaced_everywhere_is_invalid`, `test_key_of_the_cut_is_invalid_on_one_qpu`
