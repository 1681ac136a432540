# A new entry point ran on a node with the old version of its plug-in

**Found by** a tester (a model). Version 2 of a plug-in added an entry point. Two of three hosts had restarted, and the third was drained.
Version 1 has 0.6% errors and version 2 has 99.4%, but six configurations with the new name were `completed` with 62% to 89%.

**Cause.** A node recorded imported versions by decoder name. For a new name it recorded the disk's version, although it had already imported the module.

**Fix.** It records them by distribution and top-level module. An entry point has the earlier version if it shares either with an imported
plug-in that has changed.

**Test.** `tests/spec/test_imported_decoder_versions.py`.

**Cost.** After a change of one imported plug-in, all plug-ins of its distribution need the restart.
