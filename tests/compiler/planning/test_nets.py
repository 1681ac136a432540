"""The loads that refinement prices, against the routes that the protocols take."""

import numpy as np

from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.planning import levels
from qpunet.compiler.planning.interactions import SAME_GROUP, extract_interactions
from qpunet.compiler.planning.layers import find_layers
from qpunet.compiler.planning.nets import QPU, Evaluator, Prices, evaluate_nets
from qpunet.compiler.planning.network import build_network
from qpunet.compiler.planning.signatures import create_empty_signatures
from tests.support.simulation import compile_text


def test_load_is_the_number_of_hop_ends_at_each_qpu():
    text = "CZ 0 4 1 3\nH 0 1 2 3 4\nCZ 0 1 2 4"
    sections = {
        "network": {"qpu_count": 5, "topology": [[0, 1], [1, 2], [2, 3], [2, 4]]},
        "plan": {"partition": "contiguous", "remote_gate": "gate", "packing": "none"},
    }
    evaluation = compile_text(text, sections).plan.evaluation
    routes, placement = evaluation.protocols, evaluation.routing.placement
    ends = routes.route_qpus[np.append(routes.route_offsets[:-1], routes.route_offsets[1:] - 1)]
    expected = 2 * np.bincount(routes.route_qpus) - np.bincount(ends)

    interactions = extract_interactions(parse_circuit(text))
    signatures = create_empty_signatures(interactions)
    problem = levels.Problem(interactions, find_layers(interactions), signatures, SAME_GROUP, True)
    variables = levels.define_pin_variables(problem)
    solution = levels.Solution(placement, placement[interactions.qubits], np.zeros(4, np.int32))
    listed, values = levels.list_nets(problem, variables, 32), variables.encode(solution)
    network = build_network(evaluation.hardware, "duration", 5)
    evaluator = Evaluator(
        prices=Prices(True, 0, 0),
        entries=listed.entries,
        values=values,
        pair_costs=network.pair_costs,
        previous_qpus=network.previous_qpus,
        fault_table=signatures.table,
        fault_costs=np.zeros(3, np.int64),
        label_costs=np.zeros(len(values), np.int64),
        qpus=np.zeros(5, QPU),
        changed_qpus=np.zeros(6, np.int32),
    )
    evaluate_nets(evaluator, listed.nets, 1)
    assert evaluator.qpus["load_change"].tolist() == expected.tolist()
