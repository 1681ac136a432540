"""The circuit distance before and after a cut."""

import stim

from qpunet.circuit.generators import generate_circuit_text
from qpunet.spec.configuration import Configuration, GeneratedCircuit


def find_graphlike_distance(circuit_text: str) -> int | None:
    """Return the fewest faults that flip an observable and no detector, or None without such a set.

    Only faults that flip at most two detectors are searched, so this is an upper bound.
    """
    try:
        model = stim.Circuit(circuit_text).detector_error_model(approximate_disjoint_errors=True)
        return len(model.shortest_graphlike_error(ignore_ungraphlike_errors=True))
    except ValueError:
        return None


def compare_distances(
    configuration: Configuration, circuit_text: str | None, exported_text: str
) -> dict[str, int | None]:
    """Return the distance of the input circuit as `before`, and of its export as `after`."""
    circuit = configuration.circuit
    if isinstance(circuit, GeneratedCircuit):
        circuit_text = generate_circuit_text(**circuit.model_dump())
    assert circuit_text is not None
    return {
        "before": find_graphlike_distance(circuit_text),
        "after": find_graphlike_distance(exported_text),
    }
