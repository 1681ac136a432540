"""Refuses a client that has seen this cluster replaced, or grown beyond this host's ledger."""

from qpunet.deployment.agent import Agent
from qpunet.deployment.generations_header import (
    AUTHORITY_ID_LENGTH,
    REPLACED_GENERATION,
    format_generations,
    parse_generations,
)
from qpunet.errors import UnavailableError
from qpunet.network.tls import read_key_id
from qpunet.replication.protocol.generations import get_generation


def _read_authority_id(ca_certificate: str) -> str:
    return read_key_id(ca_certificate)[:AUTHORITY_ID_LENGTH]


class GenerationCheck:
    """One host's side of `GENERATIONS_HEADER`."""

    def __init__(self, agent: Agent) -> None:
        self._host = agent.host
        self._authority_id = _read_authority_id(agent.identity.credentials.ca_path.read_text())
        self._replaced_authorities = {
            _read_authority_id(cluster.ca_certificate): REPLACED_GENERATION
            for cluster in agent.identity.predecessors
        }

    def format_header(self) -> str:
        """Return the value for a reply."""
        generation = get_generation(self._host.state.position.epoch)
        return format_generations({self._authority_id: generation, **self._replaced_authorities})

    def require_current_cluster(self, header: str) -> None:
        """Raise if a request's `header` proves that the synchronized ledger is obsolete."""
        minimum = parse_generations(header).get(self._authority_id, 0)
        if get_generation(self._host.state.position.epoch) >= minimum:
            return
        cause = (
            "a restored cluster that has replaced this one"
            if minimum == REPLACED_GENERATION
            else "this cluster with later members, so this host is rolled back"
        )
        raise UnavailableError(
            f"the client has seen {cause}; if the operator has gone back to this state on purpose, "
            "delete the client's qpunet/generations in ~/.local/state or $XDG_STATE_HOME"
        )
