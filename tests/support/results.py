"""Results documents with chosen counts, for tests that need no cluster."""

from qpunet import Results
from qpunet.spec.batches import LinkStatistics, Tally
from qpunet.spec.results import CommittedTotals, build_configuration_result, build_sweep_results

SURFACE_CODE = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.001}


def build_plan(**changes):
    """Return the summary of a plan with two QPUs and one link."""
    qpu = {"qubit_count": 1, "comm_qubits": 4, "detector_count": 10, "pairs_per_shot": 8}
    return {
        "tick_s": 1e-6,
        "observable_count": 1,
        "measurement_count": 3,
        "ebits_per_shot": 8,
        "expected_faults": {"circuit": 1.0, "protocol": 0.5},
        "qpus": [qpu, qpu | {"detector_count": 0}],
        "links": [{"qpus": [0, 1], "pairs_per_shot": 8}],
        "partition": [0, None, 1],
    } | changes


def build_results(sweep, outcomes):
    """Each outcome is the reason of a refusal, or the last arguments of `build_result`."""
    configurations = [
        build_configuration_result(index, configuration, "refused", outcome)
        if isinstance(outcome, str)
        else build_result(index, configuration, *outcome)
        for index, (configuration, outcome) in enumerate(
            zip(sweep.configurations, outcomes, strict=True)
        )
    ]
    swept_keys = sweep.submission.swept_keys
    return Results(build_sweep_results("0123abcd", sweep.name, swept_keys, configurations))


def build_result(index, configuration, errors, ebits=8, faults=1.0, shots=10_000):
    totals = CommittedTotals(
        Tally(shots, errors=errors, observable_errors=[errors]),
        LinkStatistics(duration=shots * 1000, link_ebit_count=[shots * ebits]),
        {"decoder_cpu_ns": 2 * 10**9, "link_bytes": 7},
    )
    plan = build_plan(expected_faults={"circuit": faults})
    return build_configuration_result(index, configuration, "completed", plan=plan, totals=totals)
