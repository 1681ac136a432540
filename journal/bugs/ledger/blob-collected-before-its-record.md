# A slow sync let garbage collection delete the circuit of a record

**Found by** a tester (a model).

**Symptom.** One sync of a checkpoint took over 30 s while a submission waited behind it. The record was then stored without its circuit. Three hosts
never committed again, and one host acknowledged a sweep that could not run.

**Cause.** A record refers to its blobs only once it is written, and their retention time ran on during the stall. The collection came right after the checkpoint.

**Fix.** A write of records pins their blobs. The retention clock also advances by at most 2 s between two collections, so a stalled disk or a paused
process uses up no blob's time in any other gap between fetching and referring to it.

**Test.** `test_pause_between_two_collections_is_no_retention_time`.
