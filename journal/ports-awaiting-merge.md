# Ports that are in the history but not in the tree

The matcher's auction, frames in two parts and shared-memory payloads of 07e0bb3 were ported onto engine 8. They were ready too late for a full test run, and change
ties and bits, on which seeded tests depend. So they are merged with `-s ours`, and their journal entries come with them.

| Port | Apply with `git diff A B \| git apply -3` | Measured, alternating, on a busy Zen 3 | Open |
|---|---|---|---|
| Frames and shared memory | 308864d8 e27ea4dd | QPU nodes 30 to 46 µs a shot before, 18 to 23 after | No cluster or fault tests. Receivers map arenas writable. A tight `ulimit -v` on some hosts can make batches retry. |

Links took about 200 µs a shot on the frames' benchmark plan (distance 31, 64 QPUs), so they are the bottleneck now, and not these.
