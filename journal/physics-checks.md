# Checking the engine and the plans

## Problem

A frame simulator that drops a correction or misplaces a channel still returns plausible rates. The
checks have to be exact where they can be, and must not repeat the compiler's reasoning.

## Exact comparison

Without random noise, a Clifford circuit's results are uniform on an affine space over GF(2). With
64 more shots than measurements, the samples span it. Comparing the row-reduced spans of our shots
and Stim's is therefore exact: it finds one wrong sign, one missing correction, and a result that
should be random but is not. Per-bit rates cannot do this, because most bits of a random circuit are
fair coins. For noisy circuits the statistics are the parities that are constant without noise, for
the same reason.

## Wrong guesses

- The first closed forms assumed that gate teleportation copies the control. The planner may copy
  the target, which mirrors the errors: a Z on the pair becomes an X on the target. Werner errors
  are symmetric and hid this; ageing, protocol error and purification are not. The tests now read
  the direction from the plan.
- Logical error rates were first compared between our decoder model on our shots and PyMatching on
  Stim's model and shots. With packed pairs they differed (2.92% against 3.58%, distance 3, 50,000
  shots each) although the detector statistics agreed. With one decoder on both sets of shots they
  agree, so the difference is in the decoder's model. The test now compares the samplers with one
  decoder, and separately requires our model to be no worse.
- A pair consumed exactly at a cutoff of 0.03 s had the age 0.030000000000000002, from multiplying
  ticks by a rounded tick length.

## The verifier

Replaying the routing actions would repeat the protocol writer, and checking the task graph would
trust the scheduler's own dependencies. The verifier reads the physical operations and the final
times instead. Times ordered as (anchor, offset) are a certificate: if every operation follows its
predecessor on each qubit, and every request follows what it waits for, there is no cycle. Held
communication qubits are counted with two sorted arrays, without a walk over requests. It takes
0.06 s for the reference circuit on 48 QPUs.

One gap: a release leaves no operation, so the verifier only bounds the number of overwritten roots
by the number of releases. A wrong release is caught by the exact comparison, not by the verifier.
