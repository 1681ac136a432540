"""A sweep accepts probabilities whose reciprocals overflow."""

from qpunet import Sweep
from tests.support.results import SURFACE_CODE, build_results, list_cases


def test_a_subnormal_noise_stays_in_its_noise_scale():
    def list_fit_labels(smallest_noise):
        rows = [(noise, noise) for noise in (smallest_noise, 0.01, 0.05)]
        axes = {"circuit.distance": [3, 5]}
        axes["case"] = list_cases("circuit.noise qpu.protocol_error", *rows)
        sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
        results = build_results(sweep, [{"errors": 100}] * 6)
        assert results.to_html()
        return [fit["label"] for fit in results.fit()["fits"]]

    assert list_fit_labels(1e-320) == list_fit_labels(1e-30) != []
