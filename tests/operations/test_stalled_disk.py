"""A host whose disk stalls or cannot be written gives up its work."""

import resource

from faults.runner import build_preload_environment
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until


def test_a_follower_with_a_stalled_disk_keeps_no_lease(tmp_path, monkeypatch):
    stall_file = tmp_path / "stall"
    environment = build_preload_environment("") | {"FAULTS_DISK_STALL_FILE": str(stall_file)}
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    with RunningCluster(tmp_path / "cluster") as cluster:
        leader_index = int(wait_until(cluster.get_leader_name).removeprefix("host-"))
        session, follower_index = cluster.open_session(leader_index), (leader_index + 1) % 3
        axes = {"link.success_probability": [0.1, 0.2, 0.3, 0.4, 0.5, 0.6]}
        sweep_id = cluster.client.submit(
            create_sweep(shots=ENDLESS_SHOTS, batch_size=None, sweep=axes)
        )
        cluster.wait_for_shots(sweep_id, 1_000_000)
        stall_file.write_text(f"host-{follower_index}")
        try:
            follower = cluster.open_session(follower_index)
            wait_until(lambda: "disk" in follower.get("/health").text)
            wait_until(lambda: session.post(f"/v1/sweeps/{sweep_id}/cancel").is_success)

            def count_leased_batches():
                token = cluster.directory.read_status_token()
                users = cluster.open_session(leader_index, token).get("/v1/cluster").json()["users"]
                return sum(user["running_batches"] for user in users)

            wait_until(lambda: not count_leased_batches())
        finally:
            stall_file.unlink()
        wait_until(lambda: follower.get("/health").is_success)
        assert cluster.client.run(create_sweep()).state == "completed"


def test_a_follower_that_cannot_write_keeps_no_lease(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        axes = {"link.success_probability": [0.1, 0.2, 0.3, 0.4, 0.5, 0.6]}
        sweep_id = cluster.client.submit(
            create_sweep(shots=ENDLESS_SHOTS, batch_size=None, sweep=axes)
        )
        cluster.wait_for_shots(sweep_id, 1_000_000)
        leader_index = int(wait_until(cluster.get_leader_name).removeprefix("host-"))
        session, follower_index = cluster.open_session(leader_index), (leader_index + 1) % 3
        follower = cluster.open_session(follower_index)
        [agent] = cluster.list_processes(role="agent", host=f"host-{follower_index}")
        limits = agent.rlimit(resource.RLIMIT_FSIZE)
        agent.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
        try:
            wait_until(lambda: "disk" in follower.get("/health").text)
            wait_until(lambda: session.post(f"/v1/sweeps/{sweep_id}/cancel").is_success)

            def count_leased_batches():
                token = cluster.directory.read_status_token()
                users = cluster.open_session(leader_index, token).get("/v1/cluster").json()["users"]
                return sum(user["running_batches"] for user in users)

            wait_until(lambda: not count_leased_batches())
        finally:
            agent.rlimit(resource.RLIMIT_FSIZE, limits)
        wait_until(lambda: follower.get("/health").is_success)
        assert cluster.client.run(create_sweep()).state == "completed"
