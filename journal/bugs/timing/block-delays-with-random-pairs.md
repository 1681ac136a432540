# Delays of blocks add up under random pair times (open)

**Found by** two testers (models). One 14-qubit circuit takes 5.60 s, where its longest path takes 5.11 s on average. None of 296
random circuits was over 3.4% longer.

**Cause.** A block is accepted if it delays nothing at mean pair times. It then waits for all of its inputs in every shot.

**Fix.** None yet. Smaller blocks were tried. Tolerances of 1/32 and 0 of a pair's time gave 5.42 and 5.35 s, so even 0 misses a
bound of 3%. At 0, a distance-13 surface code had 75% more steps and 2.5% more faults from waiting, and a toric code 63% more such
faults, because gates that a block no longer holds back reset their qubits early. The figures are right for the schedule that runs.

**Test.** `test_delays_of_blocks_do_not_add_up_with_random_pair_times`, expected to fail.
