"""A validated sweep, from a file or from Python values."""

import copy
import functools
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import numpy as np

from qpunet.analysis.results import Results
from qpunet.arrays import Array
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.client.circuits import check_circuits, load_circuit
from qpunet.errors import InvalidInputError
from qpunet.paths import get_plan_cache_directory
from qpunet.processes.resources import count_cores
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.expansion import MAX_LIST_ENTRY_COUNT, expand_sweep
from qpunet.spec.submission import Submission
from qpunet.spec.sweep_files import read_sweep_file
from qpunet.spec.validation import format_value

if TYPE_CHECKING:
    from qpunet.pipeline.compilation import CompiledConfiguration


def _check_entry_count(values: range | Array) -> None:
    """`len` of a range overflows above 2**63, so the range is sliced instead."""
    limit = MAX_LIST_ENTRY_COUNT
    if values[limit:] if isinstance(values, range) else values.size > limit:
        raise InvalidInputError(f"{format_value(values)} exceeds the limit of {limit:,} entries")


def _convert_to_plain_values(value: Any) -> Any:
    """Return `value` with the types that TOML has. Circuit objects stay as they are."""
    if isinstance(value, range | np.ndarray):
        _check_entry_count(value)
    if hasattr(value, "tolist"):  # NumPy and pandas
        return value.tolist()
    if isinstance(value, Mapping):
        return {key: _convert_to_plain_values(item) for key, item in value.items()}
    if isinstance(value, range):
        return list(value)
    if isinstance(value, list | tuple):
        return [_convert_to_plain_values(item) for item in value]
    return os.fspath(value) if isinstance(value, os.PathLike) else value


def _count_qubits(circuit: bytes | GeneratedCircuit) -> int:
    text = circuit if isinstance(circuit, bytes) else generate_circuit_text(**circuit.model_dump())
    return len(parse_circuit(text).qubit_labels)


class Sweep:
    """The configurations that a sweep file, or the same keys as Python values, describe.

    `settings` and the keyword arguments are the file's top-level keys; a table is a dictionary,
    and keys may be dotted. `circuit` may also be a Stim, Qiskit or Cirq circuit, and
    `plan.partition` a list or a dictionary of QPU indices by qubit index.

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
        self._expand_tables(_convert_to_plain_values({**(settings or {}), **keys}), None)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Read a sweep file and the circuit and partition files that it names."""
        sweep = cls.__new__(cls)
        sweep._expand_tables(read_sweep_file(Path(path)), Path(path))
        return sweep

    def _expand_tables(self, tables: Mapping[str, Any], path: Path | None) -> None:
        self._expand_variants = functools.partial(
            expand_sweep, tables, path, load_circuit, _count_qubits, check_circuits
        )
        self.submission = self._expand_variants()

    def vary_key(self, key: str, values: Iterable[tuple[int | None, object]]) -> Self:
        """Return the sweep of some configurations with other values of the dotted `key`.

        Args:
            values: pairs of a configuration's index, or None for all, and a value.
        """
        sweep = copy.copy(self)
        sweep.submission = self._expand_variants([(index, {key: value}) for index, value in values])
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

    def plan(
        self,
        *,
        index: int | None = None,
        with_distance: bool = False,
        with_suggestions: bool = False,
        write_plan: str | os.PathLike[str] | None = None,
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
            worker_count: processes to plan in. By default, one per core.
            show_progress: draw a progress bar on stderr.
        """
        from qpunet.client.planning import plan_sweep

        indices = range(len(self)) if index is None else [self._check_index(index)]
        if write_plan and len(indices) > 1:
            raise InvalidInputError(f"write_plan needs index: there are {len(self)} configurations")
        return plan_sweep(
            self.submission,
            indices,
            with_distance=with_distance,
            with_suggestions=with_suggestions,
            write_plan=Path(write_plan).absolute() if write_plan else None,
            process_count=worker_count,
            show_progress=show_progress,
        )

    def export(self, index: int = 0) -> str:
        """Return configuration `index`'s explicit distributed circuit as Stim text.

        Raises:
            RefusalError: the configuration cannot run as specified.
        """
        return self._compile_configuration(index).export()

    def export_plan(self, index: int = 0) -> str:
        """Return the text of configuration `index`'s plan file, which `plan.file` can name.

        Raises:
            RefusalError: the configuration cannot run as specified.
        """
        return self._compile_configuration(index).export_plan()

    def _compile_configuration(self, index: int) -> "CompiledConfiguration":
        from qpunet.pipeline.compilation import compile_configuration

        configuration = self.configurations[self._check_index(index)]
        text = self.submission.get_circuit_text(configuration)
        plan_file_text = self.submission.get_plan_file_text(configuration)
        return compile_configuration(
            configuration,
            text,
            get_plan_cache_directory(),
            plan_file_text=plan_file_text,
            thread_count=count_cores(),
        )

    def _check_index(self, index: int) -> int:
        if not 0 <= index < len(self):
            raise InvalidInputError(f"index = {index}: expected a value from 0 to {len(self) - 1}")
        return index
