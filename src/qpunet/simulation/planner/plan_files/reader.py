"""Applies a plan file to a circuit and a network."""

import contextlib
import dataclasses
from collections.abc import Callable

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.budget import bound_means, check_budget
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import MissingRouteError
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.planner.plan_files.expansion import expand_entries
from qpunet.simulation.planner.plan_files.schedule import ScheduleNames
from qpunet.simulation.planner.plan_files.schema import (
    PlanFile,
    locate_plan_errors,
    parse_plan_file,
)
from qpunet.simulation.planner.selection import SelectedPlan
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError, RefusalError


def _read_placement(plan_file: PlanFile, circuit: Circuit, hardware: Hardware) -> Array:
    entries = plan_file.placement
    qpus = entries if isinstance(entries, dict) else dict(enumerate(entries))
    labels = circuit.qubit_labels.tolist()
    for label in labels:
        if (qpu := qpus.get(label)) is None:
            raise InvalidInputError(f"placement has no QPU for the circuit's qubit {label}")
        if qpu >= hardware.qpu_count:
            raise RefusalError(
                f"placement[{label}] = {qpu} is outside network.qpu_count = {hardware.qpu_count}"
            )
    placement = np.array([qpus[label] for label in labels], np.int32)
    for qpu, count in enumerate(np.bincount(placement).tolist()):
        if count > hardware.data_qubits[qpu]:
            raise RefusalError(
                f"placement puts {count} qubits on QPU {qpu}, which has network.data_qubits = "
                f"{hardware.data_qubits[qpu]}"
            )
    return placement


def _read_purification(plan_file: PlanFile, hardware: Hardware) -> Array:
    indices: dict[frozenset[int], int] = {}
    for index, entry in enumerate(plan_file.purification):
        if (first := indices.setdefault(frozenset(entry.qpus), index)) != index:
            raise InvalidInputError(f"purification[{index}]: purification[{first}] has this link")
        if max(entry.qpus) >= hardware.qpu_count or hardware.link_classes[entry.qpus] < 0:
            raise RefusalError(f"purification[{index}]: QPUs {list(entry.qpus)} have no link")
    rows = [(*entry.qpus, entry.rounds) for entry in plan_file.purification]
    return np.array(rows, np.int32).reshape(-1, 3)


def _evaluate_plan_file(
    plan_file: PlanFile,
    circuit: Circuit,
    configuration: Configuration,
    hardware: Hardware,
    choose_purification: Callable[[Array], Array],
) -> SelectedPlan:
    placement = _read_placement(plan_file, circuit, hardware)
    circuit = sort_products(circuit, placement)
    actions, sources = expand_entries(plan_file, circuit, placement, hardware)
    options = ScheduleNames(circuit, actions).read_table(plan_file.schedule)
    if isinstance(prefetch_depth := configuration.plan.prefetch_depth, int):
        options = dataclasses.replace(options, prefetch_depth=prefetch_depth)

    def evaluate_purification(rows: Array) -> SelectedPlan:
        routing = Routing(placement, actions, rows)
        try:
            evaluation = evaluate_routing(circuit, routing, hardware, options)
        except MissingRouteError as error:
            raise RefusalError(f"{sources[error.action_index]}: {error}") from None
        return SelectedPlan(routing, options, evaluation, [])

    listed = _read_purification(plan_file, hardware)
    if configuration.link.purification_rounds == "auto":
        with contextlib.suppress(RefusalError):
            plan = evaluate_purification(listed)
            if not len(select_unlisted_links(plan.evaluation.routes.links, listed)):
                return plan
        # The file's own routing may lack the slots or the budget for the chosen rounds.
        with contextlib.suppress(RefusalError):
            chosen = select_unlisted_links(choose_purification(placement), listed)
            return _check_plan(evaluate_purification(np.vstack([listed, chosen])), configuration)
    return evaluate_purification(listed)


def _check_plan(plan: SelectedPlan, configuration: Configuration) -> SelectedPlan:
    budget = configuration.budget
    if violation := check_budget(*bound_means(plan.evaluation.pilot, budget), budget):
        raise RefusalError(violation)
    return plan


def select_unlisted_links(rows: Array, purification: Array) -> Array:
    """Return the `rows`, which start with two QPUs, whose links `purification` lacks."""
    keys, listed_keys = (np.sort(x[:, :2]) @ [1 << 32, 1] for x in (rows, purification))
    return np.asarray(rows[~np.isin(keys, listed_keys)])


def read_plan_file(
    text: bytes,
    circuit: Circuit,
    configuration: Configuration,
    hardware: Hardware,
    choose_purification: Callable[[Array], Array],
) -> SelectedPlan:
    """Return the plan in `text`, which is the content of `configuration.plan.file`.

    Args:
        choose_purification: returns the planner's `Routing.purification` for a placement. With
            `link.purification_rounds = "auto"`, it decides for the links that the file omits.

    Raises:
        InvalidInputError: `text` is malformed or does not match `circuit`.
        RefusalError: the plan does not fit the network or the budget.
    """
    assert configuration.plan.file is not None
    with locate_plan_errors(configuration.plan.file.name):
        plan = _evaluate_plan_file(
            parse_plan_file(text), circuit, configuration, hardware, choose_purification
        )
    return _check_plan(plan, configuration)
