# A second decoder node was killed while the reserved one restarted

**Found by** a model, through a flaky test. A slow decoder's step was repeated without need.

**Cause.** The reserved nodes were chosen among the usable ones, so killing one made the next one reserved.

**Fix.** They are chosen among all nodes, including those that disconnected within 10 s. It costs nothing.

**Test.** `tests/gangs/test_node_blocking.py`.
