# OpenQASM 3 programs were silently read as other circuits

**Found by** two testers (models), and the rest by a model's review against the specification. All of these ended `completed`.

| Input | Was read as |
|---|---|
| `gate g(theta, phi)`, in a program that needs the parser of version 3 | Arguments bound in alphabetical order |
| `q[0:-1]`, `q[3:-1:0]`; `q[2:7]` on four qubits | Nothing; `q[2:3]` |
| `1 << i` and `~1` in a condition; pytket's `b = a << 1` | 0; without the top bit |
| `int[n] (c)`; `-7 / 2` | Unsigned; -4 |
| `ctrl @` of `gpi`, `u2` or `u3` | A wrong phase on the control |
| `pow(3) @ g`; `pow(0.5) @ p(3 * pi)` | The matrix, without the body's cost and noise; not the principal root |
| `switch` on more than 64 bits; `c ^= measure q`; `c = measure q[0]` | The low 64 bits; `c = measure q`; repeated measurements |
| `barrier;` before the first use of `$1`; Braket's `bit_flip(1/4)` | Without `$1`; no noise |

`ctrl @ pow(2) @ sx` ended in a `TypeError`, and every `switch` that Qiskit exports was refused for its `int` variable.

**Cause.** The importer inherited qiskit-qasm3-import's reading unchecked, and its only comparison was with that library. Integers
had the fewest bits that held them, and no sign.

**Fix.** A gate's body is read with each call's arguments. Ranges, typed expressions and modifiers are our own. What the
specification leaves open or contradicts is refused with its line: its examples compare `int[2] (c)` with 3, and its `U` has
a phase that Qiskit's and its own `CX` lack. Qiskit's exporter drops a literal's width, so `~3` takes that of the other operand.

A circuit is identified by its converted text, so results of a misread circuit are never reused for the right one. `qpunet rerun`
repeats the stored text: such a sweep must be submitted again from its file.

**Test.** `tests/circuit/test_qasm_semantics.py`. Its random programs are generated with their matrices and values, without Qiskit.

**Cost.** The constructs that docs/circuits.md lists as refused were accepted before, some with the meaning that their author intended.
