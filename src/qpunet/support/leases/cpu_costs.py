"""The running estimate of a CPU cost, for the leader's leases and for a host's slices."""

_MEASUREMENT_WEIGHT = 0.3


def update_cost_estimate(estimate: float | None, measurement: float) -> float:
    """Return the exponential moving average. `estimate` is None before the first measurement."""
    if estimate is None:
        return measurement
    return estimate + _MEASUREMENT_WEIGHT * (measurement - estimate)
