# One configuration mixed two versions of a plug-in

**Found by** a tester (a model). A second top-level module was edited during a sweep. The versions had 0.6% and 99.4% errors, and the result
70.7%. A settings file and a linked subpackage did the same.

**Cause.** The digest covered only the Python files under the entry point's package, without symbolic links.

**Fix.** It follows links and imports of sibling modules, and covers extension modules and data files. Siblings are found on the disk,
because `find_spec` would differ between a node whose plug-in has extended `sys.path` and its agent. Hashing every data file was rejected: a
plug-in's own log or cache would restart it without end. So was hashing other distributions: machines with different builds of a library
could not share a configuration.

**Test.** `tests/spec/test_imported_decoder_versions.py`: `test_a_version_covers_a_second_top_level_module` and
`test_a_version_covers_a_plugins_inputs_but_not_its_outputs`.

**Cost.** Machines with different builds of a plug-in's extension module have different versions. Other libraries, files outside the
package, and uninstalled data files that have computed names or whose plug-in writes files stay uncovered.
