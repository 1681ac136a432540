# Refusing a body took 100 times its size

**Found by** a tester (a model), with a body of 20 MB and two million unknown keys.

**Symptom.** The refusal took 2 GiB and 21 s. Under a memory limit of 1 GiB, it was 409 instead of 422.

**Cause.** Only `configurations` was bounded, and Pydantic builds an error for each unknown key.

**Fix.** Objects, lists, values and the keys of each object are counted in the whole body first. The refusal takes under 1 s.

**Cost.** One more scan of each body. The limits on objects and values now include the few outside `configurations`.

**Test.** `test_refusing_a_body_takes_a_small_multiple_of_its_size`.
