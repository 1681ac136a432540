"""The recent commit rate of running sweeps, as this host has seen it. It is for display only."""

import time
from collections import deque
from collections.abc import MutableMapping

import cachetools

from qpunet.ledger.model import ConfigurationKey, StoredSweep
from qpunet.replication.host import LedgerHost

_WINDOW_S = 60.0
_SAMPLE_COUNT = 6
_MIN_DURATION_S = 1.0
_MAX_SWEEP_COUNT = 1024


def _count_new_shots(sweep: StoredSweep) -> int:
    return sweep.committed_shots - sweep.reused_shots


class ShotRates:
    """Keeps a few times and shot counts of each sweep that has changed within `_WINDOW_S`."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._samples: MutableMapping[str, deque[tuple[float, int]]] = cachetools.TTLCache(
            _MAX_SWEEP_COUNT, _WINDOW_S
        )
        host.subscribe(self._handle_ledger_change)

    def get_rate(self, sweep: StoredSweep) -> float | None:
        """Return the shots a second that were sampled rather than reused, or None if unknown."""
        if not sweep.is_sampling or (samples := self._samples.get(sweep.sweep_id)) is None:
            return None
        start_time, start_count = samples[0]
        duration_s, shot_count = (
            time.monotonic() - start_time,
            _count_new_shots(sweep) - start_count,
        )
        return shot_count / duration_s if duration_s >= _MIN_DURATION_S and shot_count > 0 else None

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        now = time.monotonic()
        for sweep_id in {key.sweep_id for key in keys or ()}:
            sweep = self._host.state.sweeps.active.get(sweep_id)
            if sweep and "running" in sweep.state_counts:
                samples = self._samples.get(sweep_id) or deque(maxlen=_SAMPLE_COUNT)
                if not samples or now - samples[-1][0] >= _WINDOW_S / _SAMPLE_COUNT:
                    samples.append((now, _count_new_shots(sweep)))
                    self._samples[sweep_id] = samples
