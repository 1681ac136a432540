# A saved plan with a move before a raw pair was invalid

**Found.** By a tester, a model. **Cause.** The writer described the move as the gate's protocol, which a raw pair may not have.

**Fix.** The move stays in `before`. **Cost.** None. **Test.** `test_saved_plan_keeps_a_move_before_a_raw_pair`.
