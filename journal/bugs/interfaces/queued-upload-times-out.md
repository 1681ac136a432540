# An upload that waited for a slot failed after 8 s

**Found by** a tester (a model). With the user's four upload slots busy on each host, `qpunet submit` of 19 MB said that no host answered.

**Cause.** A host reads no body of a queued request, and httpx reads no heartbeat while it writes. The write timed out, which did not
count as contact, so the 5 s limit for a cluster that has never been reached applied.

**Fix.** A write timeout counts as contact, as a read timeout does.

**Cost.** The wait is a series of retries, so it still ends after `retry_timeout`, by default 120 s. Waiting in the host's queue without
a limit needs a client that reads while it writes, or `Expect: 100-continue`, and httpx has neither.

**Test.** `test_an_upload_waits_for_a_host_that_does_not_read_it_yet`
