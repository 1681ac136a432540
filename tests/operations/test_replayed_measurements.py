"""Replayed measurements are those of the configuration's own circuit."""

import pytest
import stim

from qpunet import Sweep

pytestmark = pytest.mark.xdist_group("shared_cluster")


def test_circuits_that_differ_only_in_pauli_gates_keep_their_own_results(shared_cluster):
    for gate, measurement in (("Z", "M 0 1"), ("X", "M 0 1"), ("Z", "M !0 1")):
        circuit = stim.Circuit(
            f"R 0 1\n{gate} 0\nCX 0 1\n{measurement}\nOBSERVABLE_INCLUDE(0) rec[-1]"
        )
        sweep = Sweep(
            {"circuit": circuit, "network": {"qpu_count": 1}, "qpu": {"t2": "inf"}, "shots": 64}
        )
        sweep_id = shared_cluster.client.run(sweep).sweep_id
        samples = shared_cluster.client.get_samples(sweep_id, 0, 0, kind="measurements")
        assert (samples.unpack_bits() == circuit.compile_sampler().sample(64)).all()
