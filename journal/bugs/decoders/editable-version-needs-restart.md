# A new version of an editable plug-in waited for a restart

**Found by** a tester (a model). After a reinstallation in the same location with a higher version, a sweep stayed queued.

**Cause.** Import hooks were compared by name and content, and setuptools puts the version in both.

**Fix.** Only the contents are compared, without the finder's name.

**Test.** `tests/spec/test_plugin_data_files.py`: `test_a_new_editable_version_needs_a_restart_only_in_another_location`.

**Cost.** None known.
