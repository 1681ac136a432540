import pytest

from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import RunningCluster


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    """Three hosts that do no computing, so that every result is a worker's."""
    size = ClusterSize(hosts=3, cores=0)
    with RunningCluster(tmp_path_factory.mktemp("cluster"), size) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    yield cluster.client
    for sweep in cluster.client.list_sweeps(is_active=True):
        cluster.client.cancel(sweep["sweep_id"])


@pytest.fixture
def worker_file(client, tmp_path):
    client.create_worker_file(tmp_path / "worker.toml")
    return tmp_path / "worker.toml"
