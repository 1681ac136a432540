"""When each sweep will start and finish. Forecasts are for display, and decide nothing.

With `max_errors`, a configuration's errors so far give its number of shots. The cluster's speed is
the CPU time that sweeps got in its last busy minute, which can exceed `--cores`. The leader divides
it by the rules for shares.
"""
