"""One shot's random draws, revealed only as attempts and purification rounds complete."""

import collections


class _PairSource:
    def __init__(self, attempt_count):
        self._remaining_count = attempt_count

    def complete_attempt(self):
        """Return whether this attempt succeeds."""
        self._remaining_count -= 1
        return self._remaining_count == 0


class Draws:
    """Both functions take a pair, a hop and the index of that hop's elementary pair or round."""

    def __init__(self, get_attempt_count, get_round_threshold):
        self._get_attempt_count, self._get_round_threshold = get_attempt_count, get_round_threshold
        self._pair_counts, self._round_counts = collections.Counter(), collections.Counter()

    def start_pair(self, pair, hop):
        self._pair_counts[pair, hop] += 1
        return _PairSource(self._get_attempt_count(pair, hop, self._pair_counts[pair, hop] - 1))

    def complete_round(self, pair, hop):
        """Return a uniform sample. The round succeeds if its success probability exceeds it."""
        self._round_counts[pair, hop] += 1
        return self._get_round_threshold(pair, hop, self._round_counts[pair, hop] - 1)
