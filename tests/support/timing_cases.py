"""Seeded random circuits, hardware and plans whose durations are whole clock ticks."""

import dataclasses
import random

import msgspec
import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import write_protocols
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.verifier import verify_plan
from tests.support.event_simulator.network import Network
from tests.support.event_simulator.operations import OperationGraph
from tests.support.random_routings import generate_routing
from tests.support.simulation import build_configuration, compile_plan_file, compile_text


@dataclasses.dataclass(frozen=True)
class TimingCase:
    """A circuit, the sections of a sweep file, and a plan file's `schedule`.

    With a `plan` section the planner chooses the routing, and otherwise `seed` does. `seed` also
    chooses the list that replaces the `order` "random". A `schedule` with a `preparation_limit`
    becomes a plan file with random timers. `purification` has rows (QPU, QPU, rounds).
    """

    seed: int
    lines: list
    sections: dict
    schedule: dict
    purification: list = dataclasses.field(default_factory=list)

    @property
    def plan_kind(self):
        if "plan" in self.sections:
            return "planner's routing"
        if "preparation_limit" in self.schedule:
            return "random timers"
        return "random order" if self.schedule["order"] == "random" else "random routing"

    def evaluate(self):
        """Return the evaluation of the plan, and the number of its random exchanges."""
        text = "\n".join(self.lines)
        if self.plan_kind == "planner's routing":
            return compile_text(text, self.sections).plan.evaluation, 0
        hardware = Hardware.from_configuration(build_configuration(text, self.sections))
        hardware = hardware.with_purification(self.purification)
        circuit, generator = parse_circuit(text), random.Random(self.seed)
        placement = (circuit.qubit_labels % hardware.qpu_count).tolist()
        circuit = sort_products(circuit, np.array(placement, np.int32))
        if self.plan_kind == "random timers":
            plan = {
                "version": 2,
                "placement": dict(zip(map(str, circuit.qubit_labels), placement, strict=True)),
            }
            plan["schedule"] = self.schedule | _draw_timers(generator, circuit, placement)
            return compile_plan_file(text, plan, self.sections).plan.evaluation, 0
        routing, exchange_count = generate_routing(generator, circuit, placement, hardware)
        schedule = self.schedule
        if schedule["order"] == "random":
            protocols = write_protocols(circuit, routing, hardware)
            schedule = schedule | {"order": _draw_order(generator, protocols, hardware)}
        options = msgspec.convert(schedule, ScheduleOptions)
        evaluation = evaluate_routing(circuit, routing, hardware, options)
        verify_plan(evaluation)
        return evaluation, exchange_count


def _draw_order(generator, protocols, hardware):
    """Return a random order of the pairs in which no request waits for a later one."""
    graph = OperationGraph(protocols, Network(hardware, tick=1), 0, {})
    keys = []
    for pair in range(len(graph.half_operations)):
        earlier_pairs = [p for item in graph.list_prerequisites(pair) for p in item.pairs]
        keys.append(max((keys[p] for p in earlier_pairs), default=0) + generator.uniform(0.1, 1))
    return np.argsort(keys).tolist()


def _draw_timers(generator, circuit, placement):
    """Return a plan file's timers, for a plan with one pair for each remote gate."""
    gates = circuit.operations[circuit.operations["kind"] == model.GATE2]
    timers, prefetch_timers, remote_gates = [], [], []

    def draw_timer(probability, **target):
        timer = target | {"delay": generator.choice(["0ms", "100us", "700us", "3ms", "8ms"])}
        if remote_gates and generator.random() < 0.8:
            timer["after"] = generator.choice(remote_gates[-4:])
        return [timer] * (generator.random() < probability)

    for gate, (a, b) in enumerate(gates[["a", "b"]].tolist()):
        qubit = int(circuit.qubit_labels[a])
        has_preparation = gate == min(np.flatnonzero((gates["a"] == a) | (gates["b"] == a)))
        first_row = circuit.operations[circuit.operations["a"] == a][0]
        if has_preparation and first_row["kind"] in (model.GATE1, model.RESET):
            timers += draw_timer(0.3, qubit=qubit, next_gate=gate)
        if placement[a] != placement[b]:
            timers += draw_timer(0.2, request=gate)
            prefetch_timers += draw_timer(0.6, request=gate)
            remote_gates.append(gate)
        elif not gates["flags"][gate] & model.CONTINUES:
            timers += draw_timer(0.2, gate=gate)
    return {"timers": timers, "prefetch_timers": prefetch_timers}


def _draw_instruction(generator, kind, qubit_count):
    qubits = generator.sample(range(qubit_count), min(4, qubit_count))
    a, b = qubits[:2]
    targets = " ".join(map(str, qubits[: generator.choice([1, 1, 2, 4])]))
    factors = [f"{generator.choice('XYZ')}{q}" for q in qubits[: generator.randint(1, 4)]]
    delay = generator.choice(["0us", "20us", "100us", "1ms", "3ms", "20ms"])
    choices = {
        "controlled": [f"CX {a} {b}", f"CZ {a} {b}", f"CZ {a} {b}", f"YCX {a} {b}"],
        "native": [
            *(f"{name} {a} {b}" for name in ("ISWAP", "SWAP", "CXSWAP", "SQRT_XX", "MZZ")),
            *(f"{name} {'*'.join(factors)}" for name in ("MPP", "MPP", "SPP")),
        ],
        "single": [f"{name} {targets}" for name in ("H", "S", "X", "H[gate_part]")],
        "measurement": [f"M {targets}", f"MX {targets}", f"M {a}\nCX rec[-1] {b}"],
        "reset": [f"R {targets}", f"MR {targets}", f"RX {targets}", f"R {targets}\nH {targets}"],
        "preparation": [
            f"R {a}\nI[delay={delay}] {a}\nH {a}",
            f"R {a} {b}\nH {a}\nCX {a} {b}",
            f"R {a}\n" + f"SQRT_X {a}\n" * generator.randint(1, 12) + f"CZ {a} {b}",
        ],
        "delay": [f"I[delay={delay}] {targets}"],
        "barrier": [f"I[barrier] {targets}", f"I[barrier] {a} {b}"],
        "tick": ["TICK"],
        "noise": [f"DEPOLARIZE2(0.01) {a} {b}", f"X_ERROR(0.01) {targets}"],
    }
    return generator.choice(choices[kind])


def _draw_circuit(generator, qubit_count, is_congested):
    kinds = ["native", "single", "measurement", "reset", "preparation"]
    kinds += ["delay", "barrier", "tick", "noise"]
    weights = [generator.choice([0, 1, 2]) for _ in kinds]
    gate_weight, min_count = (generator.choice([8, 25]), 15) if is_congested else (5, 3)
    drawn_kinds = generator.choices(
        ["controlled", *kinds], [gate_weight, *weights], k=generator.randint(min_count, 36)
    )
    lines = [_draw_instruction(generator, kind, qubit_count) for kind in drawn_kinds]
    return lines + [f"M {qubit}" for qubit in range(qubit_count) if generator.random() < 0.8]


def _draw_link(generator):
    return {
        "success_probability": generator.choice([1, 0.7, 0.4, 0.4, 0.2, 0.1]),
        "attempt_time": generator.choice(["1ms"] * 6 + ["100us", "300us", "700us", "5ms", "0ms"]),
        "fidelity": generator.choice([0.99, 0.97, 0.95]),
    }


def _draw_sections(generator, qubit_count, is_congested):
    qpu_count = generator.choice([3, 4, 4, 5] if is_congested else [2, 2, 3, 3, 4, 5])
    topology = generator.choice(["all_to_all"] * 4 + ["line", "ring"])
    round_count = generator.choice([0] * 8 + [1, 1, 2])
    has_repeaters = topology != "all_to_all" and qpu_count > 2
    min_count = (round_count + 1) * (1 + has_repeaters)
    spare_counts = [0, 0, 1] if is_congested else range(8)
    counts = [min(min_count + generator.choice(spare_counts), 8) for _ in range(5)]
    network = {
        "qpu_count": qpu_count,
        "topology": topology,
        "data_qubits": qubit_count + generator.choice([0, 2]),
        "comm_qubits": generator.choice([counts[0], counts[:qpu_count]]),
    }
    link = _draw_link(generator) | {
        "cutoff": generator.choice(
            ["inf", "inf", "100ms", "10ms", "4ms", "2ms", "1500us", "500us"]
        ),
        "purification_rounds": round_count,
        "borrow_depth": generator.choice([0, 1, 2, 2, 4, 16]),
        "memory_t2": generator.choice(["2s", "200ms"]),
        "memory_t1": generator.choice(["inf", "1s"]),
        "pair_bias": generator.choice([[1, 1, 1], [1, 0, 4], [3, 2, 1]]),
    }
    if generator.random() < 0.45:
        link["max_parallel_attempts"] = generator.choice([1, 1, 2, 2, 3, 4])
    if generator.random() < 0.4:
        link["override"] = [{"qpus": [0, 1]} | _draw_link(generator)]
    qpu = {
        "tick_barrier": generator.choice(["none", "none", "qpu", "global"]),
        "protocol_error": generator.choice([0, 0.001, 0.01]),
    }
    names = ["one_qubit_gate_time", "two_qubit_gate_time", "measurement_time", "reset_time"]
    times = generator.choice([[], [], [], ["0us"], ["0us", "10us", "100us", "1ms"]])
    qpu |= {name: generator.choice(times) for name in names if times}
    sections = {"network": network, "link": link, "qpu": qpu}
    if generator.random() < 0.2:
        hop_count = qpu_count - 1 if has_repeaters else 1
        sections["budget"] = {"min_pair_fidelity": 0.94**hop_count}
        link["memory_t2"] = generator.choice(["50ms", "200ms"])
    return sections


def generate_case(seed):
    generator = random.Random(seed)
    # Requests borrow and preempt only if many of them compete for few slots.
    is_congested = generator.random() < 0.55
    qubit_count = generator.randint(10, 24) if is_congested else generator.randint(3, 12)
    lines = _draw_circuit(generator, qubit_count, is_congested)
    sections = _draw_sections(generator, qubit_count, is_congested)
    schedule = {
        "prefetch_depth": generator.choice([0, 0, 1, 2, 4, None]),
        "order": generator.choice(["ready", "ready", "ready", "circuit", "random"]),
    }
    if generator.random() < 0.05:
        network = sections["network"]
        network["data_qubits"] = -(-qubit_count // network["qpu_count"])
        remote_gate = generator.choice(["auto", "gate", "state"])
        sections["plan"] = {"partition": "contiguous", "remote_gate": remote_gate, "effort": 0.1}
        sections["decoder"] = "none"
    elif schedule["order"] != "random" and generator.random() < 0.15:
        schedule["preparation_limit"] = generator.choice(["auto", "0us", "50us", "70us", "5ms"])
        schedule["prefetch_depth"] = generator.choice([1, 2, 4, "inf"])
        sections["decoder"] = "none"
    return TimingCase(seed, lines, sections, schedule)


def _draw_switch(generator, qpu_count):
    switch = {
        "analyzer_count": generator.choice([1, 1, 2, 2, 3, 4, 6, 100]),
        "reconfiguration_time": generator.choice(["0ms", "200us", "200us", "1ms", "4ms"]),
    }
    if generator.random() < 0.4:
        switch["qpus"] = generator.sample(range(qpu_count), generator.randint(2, qpu_count))
    return switch | (_draw_link(generator) if generator.random() < 0.2 else {})


def generate_switch_case(seed):
    """Return `generate_case(seed)` with switches, deadlines or both."""
    case, generator = generate_case(seed), random.Random(f"switch {seed}")
    network, link = case.sections["network"], case.sections["link"]
    switch_count = generator.choice([0, 1, 1, 1, 1, 2, 3])
    network["switch"] = [_draw_switch(generator, network["qpu_count"]) for _ in range(switch_count)]
    if switch_count == 0 or generator.random() < 0.25:
        case.sections.pop("budget", None)
        tables = [*link.get("override", []), *network["switch"]]
        for table in [link, *(table for table in tables if generator.random() < 0.5)]:
            table["deadline"] = generator.choice(["500us", "1ms", "2500us", "3ms", "6ms", "21ms"])
    if generator.random() < 0.3:  # Pairs expire only if they are made long before their gates.
        link["cutoff"] = generator.choice(["1ms", "2ms", "4ms"])
        case.schedule["prefetch_depth"] = 4
    if "plan" not in case.sections and generator.random() < 0.6:
        case.schedule["analyzer_share"] = generator.choice([1, 1, 2, 3])
    return case


def generate_dephasing_case(seed):
    """Return a case with `attempt_dephasing`, in which a random set of links is purified."""
    generator = random.Random(f"dephasing {seed}")
    case = generator.choice([generate_case, generate_case, generate_switch_case])(seed)
    network, link, qpu = (case.sections[name] for name in ("network", "link", "qpu"))
    qpu["attempt_dephasing"] = generator.choice([0.001, 0.02])
    qpu["override"] = [{"qpus": [1], "attempt_dephasing": generator.choice([0, 0.005])}]
    # The event simulator lacks the bound on attempts that `min_pair_fidelity` assumes.
    case.sections.pop("budget", None)
    if link["purification_rounds"] or case.plan_kind not in ("random routing", "random order"):
        return case
    network["comm_qubits"] = generator.randint(2, 4) + 2 * (network["topology"] != "all_to_all")
    qpus = generator.sample(range(network["qpu_count"] - 1), min(network["qpu_count"] - 1, 2))
    return dataclasses.replace(case, purification=[(qpu, qpu + 1, 1) for qpu in qpus])
