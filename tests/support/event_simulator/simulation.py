"""The event simulator's entry point."""

import numpy as np

from tests.support.event_simulator.controller import Controller
from tests.support.event_simulator.network import Network
from tests.support.event_simulator.operations import OperationGraph
from tests.support.event_simulator.requests import Request


class Simulation:
    """The event simulator for the plan of an `Evaluation` under a `PlainPolicy`."""

    def __init__(self, evaluation, policy):
        protocols, self.policy = evaluation.protocols, policy
        self.network = Network(evaluation.hardware, int(evaluation.pilot.tick))
        self.graph = OperationGraph(
            protocols, self.network, policy.preparation_limit, policy.timers
        )
        routes = np.split(protocols.route_qpus, protocols.route_offsets[1:-1])
        self.requests = [
            Request(rank, routes[pair].tolist(), self.graph, self.network, policy)
            for rank, pair in enumerate(policy.order)
        ]

    def run_shot(self, draws):
        controller = Controller(self.graph, self.requests, self.network, self.policy, draws)
        controller.run()
        return controller
