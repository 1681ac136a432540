# Settings for BP+OSD

## Problem

`auto` falls back to `bposd`, so its settings must be safe on circuits that we have not seen. With the
first settings (parallel min-sum, 30 iterations), a test against a lookup table failed on the Steane
code: for the syndrome 111, BP converges at once to a correction of weight 4, and OSD never runs.

## Options

Errors and CPU time on equal shots, one run each. Order 7 is the combination sweep.

| BP method, scaling, schedule, iterations, OSD order | Steane, 20,000 | [[72,12,6]], code capacity, 10,000 | Color d=5, 2,000 | Surface d=3, 20,000 | Surface d=5, 2,000 |
|---|---|---|---|---|---|
| Min-sum, 0.625, parallel, 30, 7 | 795 | 857 (0.4 s) | 10 (2.8 s) | 297 (2.7 s) | 12 (3.5 s) |
| Min-sum, 0.625, serial, 30, 7 | 344 | 769 (0.4 s) | 6 (11.6 s) | 296 (5.7 s) | 11 (11.2 s) |
| **Min-sum, 0.625, serial, 10, 7** | 344 | 770 (0.4 s) | 6 (7.0 s) | 296 (3.0 s) | 11 (4.9 s) |
| Min-sum, 0.9, serial, 30, 7 | 344 | 798 (0.2 s) | 10 (8.6 s) | 304 (2.0 s) | 11 (4.0 s) |
| Product-sum, parallel, 30, 7 | 795 | 839 (1.0 s) | 9 (4.2 s) | 320 (2.4 s) | 11 (3.9 s) |
| Product-sum, serial, 30, 7 | 344 | 789 (1.2 s) | 8 (82.7 s) | 305 (25.2 s) | 11 (40.9 s) |
| Min-sum, 0.625, serial, 30, 0 | 344 | 773 (0.3 s) | 10 (13.0 s) | 331 (7.6 s) | 16 (10.4 s) |

The chosen row is as accurate as any, at about half the cost of 30 iterations.

## Memory

Small tests hid that the combination sweep is quadratic in the number of faults. For a distance-15
memory (219,688 matrix entries) it took 4.0 GB and 11 s a shot, in every decoder node. The exhaustive
search of order 7 took 46 MB and 0.6 s a shot. Models with more than 8,192 faults therefore use it.
Its accuracy against the sweep was not measured at that size.
