# Trailers let a client without a token fill a host's memory

**Found by** a tester (a model). 20 MiB of trailer fields grew an agent by 484 MiB.

**Cause.** The 64 KiB limit counted only until the end of the headers.

**Fix.** It counts all bytes of a request since its start, the end of its headers or its last body byte.

**Test.** `tests/server/test_open_requests.py`: `test_endless_trailers_are_refused`.
