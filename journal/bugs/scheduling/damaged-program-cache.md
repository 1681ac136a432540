# A damaged program cache committed wrong counts

**Found by** a tester (a model). One flipped bit in a cached `readout.bin` gave `completed` with 99,716 errors instead of 402, and
reuse spread them.

**Cause.** A cached directory was trusted by its name. Nodes map its files, so damage after loading also reached them, and they
kept what they had loaded under a key that a rebuild shared.

**Fix.** The compiler records each file's XXH3 and a random build ID. The executor verifies the directory when it opens it, after
each batch, estimate run or replay and before reporting it, and every 10 s during long work. A failure of the work is also judged
only after a verification, since damage can crash or hang a node. A damaged directory is deleted and rebuilt, and the build ID is
part of the nodes' key. Private copies in every node were the alternative: they need no later check, but multiply the decoder's
tables by the number of nodes.

**Cost.** Every batch reads its programs once more (about 90 MB for the reference circuit). A batch whose files are deleted while
it runs is now discarded. [A later change](../../shot-overheads.md#hashing) skips most of those reads. Damage that is undone again before the batch ends is not seen.

**Test.** `tests/worker/test_damaged_cache.py`, which flips seeded bits in each kind of file, also while nodes run.
