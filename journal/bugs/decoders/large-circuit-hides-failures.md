# A large circuit hid that matching fails on single faults

**Found by** a tester (a model). A five-qubit code had 1,041 errors beside a surface code, and 16 alone.

**Cause.** `auto` tolerated 1% of the probability of all faults.

**Fix.** Each connected region of mispredicted faults is compared with the faults that touch it. Judging by observable or component was rejected, since one shared observable or fault would join the two codes.

**Cost.** None.

**Test.** `test_surface_code_does_not_hide_the_failures_of_a_five_qubit_code`
