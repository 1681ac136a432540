"""A validated sweep, from a file or from Python values."""

import copy
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

from qpunet.analysis.results import Results
from qpunet.client.circuits import check_circuits, load_circuit
from qpunet.client.python_values import convert_to_plain_values
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.expansion import SweepExpansion
from qpunet.spec.submission import Submission
from qpunet.spec.sweep_files import read_sweep_file
from qpunet.spec.validation import check_index, format_value
from qpunet.support.errors import InvalidInputError, convert_file_errors
from qpunet.support.interrupts import enforce_interrupts
from qpunet.support.paths import get_plan_cache_directory
from qpunet.support.processes.resources import count_cores

if TYPE_CHECKING:
    from qpunet.simulation.pipeline.compilation import CompiledConfiguration


def _count_qubits(circuit: bytes | GeneratedCircuit) -> int:
    text = circuit if isinstance(circuit, bytes) else generate_circuit_text(**circuit.model_dump())
    return len(parse_circuit(text).qubit_labels)


class Sweep:
    """The configurations that a sweep file, or the same keys as Python values, describe.

    `settings` and the keyword arguments are the file's top-level keys; a table is a dictionary,
    and keys may be dotted. `circuit` may also be a Stim, Qiskit or Cirq circuit, and
    `plan.partition` a list or a dictionary of QPU indices by qubit index. A keyword argument
    replaces only those keys of `settings` that it names, also within a table. An empty table
    or another circuit replaces the whole table.

    Raises:
        InvalidInputError: a key, a value, or a file that one names is invalid.

    Examples:
        >>> sweep = Sweep(
        ...     circuit={"generator": "surface_code:rotated_memory_x", "distance": 3},
        ...     network={"qpu_count": 2},
        ...     sweep={"link.fidelity": [0.95, 0.99]},
        ... )
        >>> [configuration.link.fidelity for configuration in sweep.configurations]
        [0.95, 0.99]
    """

    submission: Submission

    def __init__(self, settings: Mapping[str, Any] | None = None, /, **keys: Any) -> None:
        if not isinstance(settings, Mapping | None):
            raise InvalidInputError(
                f"settings = {format_value(settings)}: expected a dictionary; "
                "use Sweep.from_file for a sweep file, or the keyword circuit for a circuit"
            )
        self._expand_tables(convert_to_plain_values([settings or {}, keys]), None)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Read a sweep file and the circuit and partition files that it names."""
        sweep = cls.__new__(cls)
        sweep._expand_tables([read_sweep_file(Path(path))], Path(path))
        return sweep

    def _expand_tables(self, layers: list[Mapping[str, Any]], path: Path | None) -> None:
        expansion = SweepExpansion(path, load_circuit, _count_qubits, check_circuits)
        self._expansion, self.submission = expansion.expand_tables(layers)

    def vary_key(self, key: str, values: Iterable[tuple[int | None, object]]) -> Self:
        """Return the sweep of some configurations with other values of the dotted `key`.

        Files and circuit objects stay as this sweep read them. Uncut references are left out.

        Args:
            values: pairs of a configuration's index, or None for all, and a value.
        """
        sweep = copy.copy(self)
        sweep._expansion, sweep.submission = self._expansion.vary_key(
            self.submission, key, convert_to_plain_values(iter(values))
        )
        return sweep

    @property
    def name(self) -> str:
        """The name under which the cluster lists the sweep."""
        return self.submission.name

    @property
    def configurations(self) -> tuple[Configuration, ...]:
        """The resolved configurations, in the order of their indices."""
        return self.submission.configurations

    def __len__(self) -> int:
        return len(self.configurations)

    def __repr__(self) -> str:
        return f"<Sweep {self.name!r} with {len(self)} configurations>"

    @enforce_interrupts()
    @convert_file_errors()
    def plan(
        self,
        *,
        index: int | None = None,
        with_distance: bool = False,
        with_suggestions: bool = False,
        write_plan: str | os.PathLike[str] | None = None,
        resolve_policy: bool = False,
        worker_count: int | None = None,
        show_progress: bool = False,
    ) -> Results:
        """Return each configuration's plan, predicted cost and budget verdict, without a cluster.

        Args:
            index: the only configuration to plan.
            with_distance: also search for the circuit distance before and after the cut.
            with_suggestions: also plan with alternating rounds and with purification, and list in
                the plan's `suggestions` those that more than halve the predicted error rate.
            write_plan: where to save the plan file of the only configuration that is planned.
            resolve_policy: as in `export_plan`, for the file `write_plan`.
            worker_count: processes to plan in. By default, one per core.
            show_progress: draw a progress bar on stderr.
        """
        from qpunet.client.planning import plan_sweep

        indices = range(len(self)) if index is None else [check_index("index", index, len(self))]
        if write_plan and len(indices) > 1:
            raise InvalidInputError(f"write_plan needs index: there are {len(self)} configurations")
        if resolve_policy and not write_plan:
            raise InvalidInputError("resolve_policy needs write_plan")
        return plan_sweep(
            self.submission,
            indices,
            with_distance=with_distance,
            with_suggestions=with_suggestions,
            write_plan=Path(write_plan).absolute() if write_plan else None,
            resolve_policy=resolve_policy,
            process_count=worker_count,
            show_progress=show_progress,
        )

    @enforce_interrupts()
    def export(self, index: int = 0) -> str:
        """Return configuration `index`'s explicit distributed circuit as Stim text.

        Raises:
            RefusalError: the configuration cannot run as specified, or one failure of a QPU can
                erase several qubits, which Stim cannot express.
        """
        compiled = self._compile_configuration(index)
        evaluation = compiled.plan.evaluation
        evaluation.erasures.check_exportable(evaluation.protocols)
        return compiled.export()

    @enforce_interrupts()
    def export_plan(self, index: int = 0, *, resolve_policy: bool = False) -> str:
        """Return the text of configuration `index`'s plan file, which `plan.file` can name.

        Args:
            resolve_policy: list the order of all pairs and every timer. Otherwise the file leaves
                them to the planner, and so also suits other links and round counts.

        Raises:
            RefusalError: the configuration cannot run as specified.
        """
        return self._compile_configuration(index).export_plan(resolve_policy=resolve_policy)

    def _compile_configuration(self, index: int) -> "CompiledConfiguration":
        from qpunet.simulation.pipeline.compilation import compile_configuration

        configuration = self.configurations[check_index("index", index, len(self))]
        text = self.submission.get_circuit_text(configuration)
        plan_file_text = self.submission.get_plan_file_text(configuration)
        return compile_configuration(
            configuration,
            text,
            get_plan_cache_directory(),
            plan_file_text=plan_file_text,
            thread_count=count_cores(),
        )
