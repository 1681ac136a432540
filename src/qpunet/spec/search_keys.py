"""Which configurations share a search for their plan, or the plan itself.

Each function takes a configuration as decoded JSON, which a scheduler need not validate.
"""

import hashlib
import re
from typing import cast

import msgspec
import xxhash

from qpunet.spec.aliases import Document

_PLANNED_SECTIONS = ("network", "link", "qpu", "budget")
NOISY_FIDELITY = 0.9
"""Below this `link.fidelity`, the best cuts have other shapes, which need another objective."""
SEARCH_FIDELITIES = {0.95: (0.97, 0.995, 0.9), 0.9: (0.92, 0.94, 0.9), 0: (0.84, 0.76, 0.89)}
"""By the lowest `link.fidelity` of each range, those among whose finalists it chooses. A sweep
searches once for each range, and its curves are smooth there. See journal/planner-ranges.md."""

_MAX_DECODED_BYTES = 64 << 10
"""A list with a count for each QPU is shorter."""

_FIDELITY_VALUE = re.compile(rb'"fidelity": ?\d')


def _decode_value(text: bytes) -> object:
    if len(text) > _MAX_DECODED_BYTES and text.startswith(b"{"):
        members = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        return {key: _decode_value(bytes(value)) for key, value in members.items()}
    if len(text) > _MAX_DECODED_BYTES and text.startswith(b"["):
        digest = xxhash.xxh3_128_hexdigest(text)
        return [{"digest": digest, "fidelity": bool(_FIDELITY_VALUE.search(text))}]
    return msgspec.json.decode(text)


def decode_settings(configuration_json: str) -> Document:
    """Return a configuration's JSON decoded for scheduling, in which no long list matters.

    Such a list would hold the event loop. It gets one entry, with its digest and whether it sets a
    fidelity, so that the keys below still tell configurations apart.
    """
    return cast(Document, _decode_value(configuration_json.encode()))


def describe_plan_inputs(configuration: Document) -> Document:
    """Return every value besides the circuit that the plan depends on."""
    plan = configuration["plan"] | {"partition_name": None}
    seed = configuration["seed"] if plan["partition"] == "random" else None
    return {name: configuration[name] for name in _PLANNED_SECTIONS} | {"plan": plan, "seed": seed}


def describe_search_inputs(configuration: Document) -> Document:
    """Return `describe_plan_inputs`, with the tuple of fidelities to search as `link.fidelity`.

    That is the real one if purification, a budget or another link's is weighed against it.
    """
    values, link = describe_plan_inputs(configuration), configuration["link"]
    switches = configuration["network"].get("switch", ())
    uses_fidelity = (
        link["purification_rounds"]
        or configuration["budget"]["min_pair_fidelity"]
        or any(entry["fidelity"] for entry in (*link["override"], *switches))
    )
    fidelities = next(x for low, x in SEARCH_FIDELITIES.items() if link["fidelity"] >= low)
    return values | {
        "link": link | {"fidelity": (link["fidelity"],) if uses_fidelity else fidelities}
    }


def _hash_inputs(circuit: Document, inputs: Document) -> str:
    text = msgspec.json.encode([circuit | {"name": None, "basis": None}, inputs], order="sorted")
    return hashlib.sha256(text).hexdigest()


def compute_plan_key(configuration: Document) -> str:
    """Return a digest that is equal only for configurations with the same serialized plan."""
    return _hash_inputs(configuration["circuit"], describe_plan_inputs(configuration))


def compute_search_key(configuration: Document) -> str | None:
    """Return a digest that is equal for configurations that share a search; None for a plan file.

    The two bases of a generator share it under `plan.objective = "accuracy"`. The key only guides
    scheduling: the planner checks a search result against the circuit's content before using it.
    """
    circuit, plan = configuration["circuit"], configuration["plan"]
    if plan.get("file"):
        return None
    if plan["objective"] == "accuracy" and (name := circuit.get("generator")):
        circuit = circuit | {"generator": name.removesuffix("_x").removesuffix("_z")}
    return _hash_inputs(circuit, describe_search_inputs(configuration))
