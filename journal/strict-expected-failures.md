# Expected failures are strict and name their exception

**Problem.** A mark without `strict` passes after its bug is fixed. One without `raises` passes when the test breaks before its
assertion, as after a renamed import. A test with neither can never fail.

**Decision.** `xfail_strict = true` makes every mark strict. pytest has no such option for `raises`, so `tests/test_expected_failures.py` checks the
collected marks. A search of the source text would miss marks in `pytest.param` and in shared constants.

Each mark of the analysis, the CLI, decoding, estimation and the planner was run with `--runxfail`, and all 10 cases reached their
last assertion. The test of interrupts compared a child's exit code, so any error in the child counted as its bug. That now raises
`CalledProcessError`.

**Cost.** A mark whose figure is near its bound can pass after an unrelated change, and then fails the suite. The nearest is the
order of gates within a layer, with a ratio of 1.32 against a bound of 1.3.
