"""A configuration's resolved values by dotted key, as results show them."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from qpunet.spec.configuration import Configuration, hash_circuit_text


def hash_partition(qpus: Sequence[int | None]) -> str:
    """Return the digest of an explicit partition, which lists the QPU of each qubit index."""
    return hash_circuit_text(msgspec.json.encode(qpus))


def get_parameters(configuration: Configuration | Mapping[str, Any]) -> dict[str, Any]:
    """Return JSON values by dotted key. Times are seconds, and infinity is "inf".

    `circuit` is the name of the file or generator, and so is `plan.partition` for a file. A value
    that all switches have is also under `network.switch.` and its name.

    Args:
        configuration: or its JSON dump, which a host reads five times faster than it validates it.
    """
    if isinstance(configuration, Configuration):
        configuration = configuration.model_dump(mode="json")
    parameters: dict[str, Any] = {"circuit": None}
    for key, value in configuration.items():
        if isinstance(value, dict):
            for member, item in value.items():
                parameters[f"{key}.{member}"] = item
        else:
            parameters[key] = value
    parameters["circuit"] = parameters.pop("circuit.name", parameters.get("circuit.generator"))
    if generator := parameters.get("circuit.generator"):
        parameters["circuit.basis"] = generator[-1] if generator[-2] == "_" else None
    if isinstance(parameters["plan.partition"], list):
        parameters["plan.partition_digest"] = hash_partition(parameters["plan.partition"])
    if partition_name := parameters.pop("plan.partition_name"):
        parameters["plan.partition"] = partition_name
    if plan_file := parameters.get("plan.file"):
        parameters |= {"plan.file": plan_file["name"], "plan.file_digest": plan_file["digest"]}
    if switches := parameters.get("network.switch"):
        for name, value in switches[0].items():
            if name != "qpus" and value is not None and all(x[name] == value for x in switches):
                parameters[f"network.switch.{name}"] = value
    if "estimate" in parameters:
        parameters["estimate.precision"] = parameters.pop("estimate")
    return parameters
