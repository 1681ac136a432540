# `None` meant the choice "none", and wrong argument types gave tracebacks

**Found by** a tester (a model). `Sweep(decoder=None)` ran without decoding. `submit("a.toml")`, `merge([results])`, a `precision` of NaN and a `vary` of two items raised no `QpunetError`.

**Cause.** Choices were matched by `str(value)`, and the arguments were not checked.

**Fix.** Each raises an `InvalidInputError` that names the argument.

**Test.** `tests/client/test_argument_types.py`.
