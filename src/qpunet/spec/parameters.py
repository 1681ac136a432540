"""A configuration's resolved values by dotted key, as results show them."""

from typing import Any

from qpunet.spec.configuration import Configuration, StoredCircuit


def get_parameters(configuration: Configuration) -> dict[str, Any]:
    """Return JSON values by dotted key. Times are seconds, and infinity is "inf".

    `circuit` is the name of the file or generator, and so is `plan.partition` for a file.
    """
    partition_name = configuration.plan.partition_name
    excluded = {"partition_name", "partition"} if partition_name else {"partition_name"}
    circuit = configuration.circuit
    parameters: dict[str, Any] = {
        "circuit": circuit.name if isinstance(circuit, StoredCircuit) else circuit.generator
    }
    for key, value in configuration.model_dump(mode="json", exclude={"plan": excluded}).items():
        if isinstance(value, dict):
            parameters.update((f"{key}.{member}", item) for member, item in value.items())
        else:
            parameters[key] = value
    parameters.pop("circuit.name", None)
    if partition_name:
        parameters["plan.partition"] = partition_name
    return parameters
