# `ecr` in a file that Qiskit wrote had the noise of four gates

**Found by** a tester (a model). 20 gates gave 5.6% impossible shots from the file, and 1.8% from the circuit object.

**Cause.** The exporters define each library gate that the include file lacks, and a defined gate runs as its body.

**Fix.** A Clifford definition on one or two qubits with such a name and the library gate's matrix is one gate. Gates of the
include files, such as `cz`, are left out: whoever defines one means its body.

**Test.** `test_exported_library_gate_is_converted_like_its_object` and `test_other_defined_gate_keeps_its_body`.

**Cost.** Such circuits get another digest. A user's own decomposition of `ecr`, or a gate named `unitary`, needs another name to
keep its body.
