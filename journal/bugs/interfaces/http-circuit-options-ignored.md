# Over HTTP, `circuit.noise` of a text was reported but not applied

**Found by** a tester (a model). A noiseless text with `"noise": 0.01` gave 72 errors, where the same keys in a sweep file gave 1,755.

**Cause.** On the wire, `noise`, `noise_model` and `alternate_rounds` label what the Python client has done. The manual called them a sweep file's keys.

**Fix.** The host refuses `noise` for a noiseless text, and `alternate_rounds`, which no text shows. A table with every key, as the Python client
sends it, is still taken as labels. Other names on the wire were rejected, because released clients send these.

**Test.** `tests/server/test_submissions.py`: `test_options_that_only_the_client_applies_are_refused`.

**Cost.** One scan of each text that has `noise` in a partial table. A syntax error in such a text gets 422 at once.
