# A plug-in that was being copied failed queued configurations

**Found by** a tester (a model). One module was absent for 15 s, and 20 of 40 configurations failed for good.

**Cause.** A machine adopted any version on which two reads 3 s apart agreed.

**Fix.** It adopts a version once a subprocess can import it. It adopts a broken one after 60 s, so that its author still gets the error.

**Test.** `tests/worker/test_changed_decoders.py`: `test_an_incomplete_plugin_is_adopted_only_after_a_timeout`.

**Cost.** One import for each change, and a minute until a broken edit shows its error. A module that is imported only inside a function is
not checked.
