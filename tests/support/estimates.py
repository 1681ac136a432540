"""Executes a configuration's estimation runs in this process."""

from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.pipeline.compilation import write_decoder_file
from qpunet.simulation.pipeline.estimation_file import write_estimation_file
from qpunet.spec.estimates import EstimateInputs, decide_estimate


def create_estimator(compiled, directory):
    write_decoder_file(compiled.build_decoder_model(), directory)
    write_estimation_file(compiled, directory)
    return Estimator(directory)


def finish_estimate(estimator, stream_key, precision=1.3):
    """Return the final `estimate` document and its runs."""
    runs, inputs = [], EstimateInputs(precision=precision)
    while not (decision := decide_estimate(runs, inputs)).is_finished:
        runs.append(estimator.execute_run(stream_key, len(runs)))
    return decision.document, runs


def check_first_runs(estimator, expected_rate, run_count):
    """Compare the mean of a few runs with `expected_rate`, where an estimate takes too long."""
    rates = [estimator.execute_run(1, index).rate for index in range(run_count)]
    assert 1 / 3 < sum(rates) / run_count / expected_rate < 3
