# A repeated `run` printed a former plug-in's counts, or an obsolete refusal

**Found by** a tester (a model). After a plug-in's upgrade, `run` printed its former 417 errors instead of 24. After a missing
decoder was installed, it still said that it was not.

**Cause.** `submit_or_resume` and the marker of a finished `run` identified results by the content and the client's engine version
alone.

**Fix.** The host marks the reply to a repeated submission as outdated: for another engine or decoder version, and for a finished
sweep with a plug-in or a missing decoder. The client then reruns it under the next key, which keeps requested estimates. A
plug-in's version includes a digest of its Python files, so an edit also separates the halves of an interrupted sweep. Submitting
again after every refusal was rejected: budget refusals are common and never change.

**Test.** `tests/cli/test_repeated_run.py`: `test_run_follows_the_installation_and_the_edit_of_a_plugin` and
`test_an_unfinished_sweep_is_resumed_only_with_the_same_plugin`.

**Cost.** A finished sweep with a plug-in is computed again by each `run` or `submit`, as are the finished steps of a resumed
`solve`. Machines whose plug-in's files differ do not share a configuration. A repeated submission reads the sweep's plans.
