"""Results documents with chosen counts, for tests that need no cluster."""

from qpunet import Results
from qpunet.spec.batches import LinkStatistics, Tally
from qpunet.spec.configuration import hash_circuit_text
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.results import CommittedTotals, build_configuration_result, build_sweep_results

SURFACE_CODE = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.001}
CODE_WITHOUT_BASIS = SURFACE_CODE | {"generator": "repetition_code:memory"}
BASES = ["surface_code:rotated_memory_x", "surface_code:rotated_memory_z"]
FORMAT_2_KEYS = ("circuit.basis", "series")


def build_plan(**changes):
    """Return the summary of a plan with two QPUs and one link."""
    qpu = {"qubit_count": 1, "comm_qubits": 4, "detector_count": 10, "pairs_per_shot": 8}
    return {
        "tick_s": 1e-6,
        "qubit_count": 2,
        "pairs_by_style": {"gate": 8},
        "routing_digest": "0a",
        "observable_count": 1,
        "measurement_count": 3,
        "ebits_per_shot": 8,
        "expected_faults": {"circuit": 1.0, "protocol": 0.5},
        "qpus": [qpu, qpu | {"detector_count": 0}],
        "links": [{"qpus": [0, 1], "pairs_per_shot": 8}],
        "partition": [0, None, 1],
    } | changes


def build_results(sweep, outcomes, sweep_id="0123abcd"):
    """Each outcome is a refusal's reason, or a tuple or dictionary of `build_result` arguments."""
    configurations = []
    for index, (configuration, outcome) in enumerate(
        zip(sweep.configurations, outcomes, strict=True)
    ):
        if isinstance(outcome, str):
            result = build_configuration_result(index, configuration, "refused", outcome)
        elif isinstance(outcome, dict):
            result = build_result(index, configuration, **outcome)
        else:
            result = build_result(index, configuration, *outcome)
        configurations.append(result)
    swept_keys = sweep.submission.swept_keys
    return Results(build_sweep_results(sweep_id, sweep.name, swept_keys, configurations))


def convert_to_format_1(results):
    """Return `results` as releases up to 0.4 wrote them, without a declared basis or series."""
    configurations = [
        {**r, "parameters": {k: v for k, v in r["parameters"].items() if k not in FORMAT_2_KEYS}}
        for r in results.configurations
    ]
    return Results({**results, "version": 1, "configurations": configurations})


def build_estimate(rate):
    """Return a completed estimate with an interval of factor 1.3."""
    interval = [rate / 1.3, rate * 1.3]
    figures = {"logical_error_rate": rate, "confidence_interval": interval}
    return {"state": "completed", "reason": None, "run_count": 12, **figures}


def build_result(
    index,
    configuration,
    errors=0,
    ebits=8,
    faults=1.0,
    shots=10_000,
    *,
    predicted=None,
    estimated=None,
    state="completed",
    engine_version=ENGINE_VERSION,
    **plan_changes,
):
    """By default, configurations have one plan if they have the same `plan` options."""
    totals = CommittedTotals(
        Tally(shots, errors=errors, observable_errors=[errors]),
        LinkStatistics(duration=shots * 1000, link_ebit_count=[shots * ebits]),
        {"decoder_cpu_ns": 2 * 10**9, "link_bytes": 7},
    )
    options = configuration.plan.model_dump_json(exclude={"partition_name"})
    plan = build_plan(
        ebits_per_shot=ebits,
        expected_faults={"protocol": faults / 2, "circuit": faults / 2},
        predicted_error_rate=predicted,
        routing_digest=hash_circuit_text(options),
    )
    return build_configuration_result(
        index,
        configuration,
        state,
        plan=plan | plan_changes,
        decoder="matching" if configuration.decoder == "auto" else None,
        engine_version=engine_version,
        totals=totals,
        estimate=estimated and build_estimate(estimated),
    )


def list_cases(keys, *rows):
    """Return a `case` list. `keys` are separated by spaces."""
    return [dict(zip(keys.split(), row, strict=True)) for row in rows]
