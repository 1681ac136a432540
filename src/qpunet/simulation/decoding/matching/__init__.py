"""Exact minimum-weight perfect matching of detection events.

It is Edmonds' blossom algorithm on the *defects*, the detectors that fired.

1. Tables of each detector's nearest neighbours give the short edges between defects.
2. Mutual nearest neighbours are matched (`greedy.py`). An auction then matches most other defects.
3. An alternating tree grows from each remaining defect, and may undo any match.
4. A defect's dual variable never exceeds half the distance up to which its neighbours are known.
   Further table rows, then a graph search, extend that distance. No uninspected edge can therefore
   improve the result.

Tables take about 1.3 KB a detector. If over 8% of at most 100,000 detectors are expected to fire,
qpunet builds deep tables of 3.3 KB a detector, which need fewer searches. Only the graph is stored:
each machine builds the tables from it.

For estimates, `incremental.py` keeps a matching exact while single defects change.

A shot that exceeds a linear work budget, as at error rates near 1/2, is matched again with the
edges of weight 0 contracted. If it exceeds the budget without those, it goes to PyMatching, which
has no time limit. `python -m benchmarks.decoding.decoder exactness` compares a million shots'
weights with PyMatching's.
"""

from qpunet.simulation.decoding.matching.matcher import Matcher
from qpunet.simulation.decoding.matching.tables import build_matching_tables

__all__ = ["Matcher", "build_matching_tables"]
