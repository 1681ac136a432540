# An estimate request with 1,400 `indices` got 413

**Found by** a tester (a model), over HTTP. `run` was not affected, since it sends 500 indices at a time.

**Cause.** The route kept the body limit of 4 KiB from when it took only `precision`.

**Fix.** Its limit is 64 KiB, and a thread parses it, as for small submissions. Validation stops at the first bad index.
256 KiB would hold indented JSON too, but that many unknown keys took 0.1 s to reject, which would delay heartbeats.

**Test.** `tests/server/test_http_api.py`: `test_an_estimate_request_may_list_every_index_of_the_largest_sweep`.

**Cost.** None.
