"""Times a small sweep alone, and beside another user's very long batches or estimate runs.

It uses only the public client, so the file also runs with an earlier release.
"""

import argparse
import dataclasses
import secrets
import time

import qpunet


def create_sweep(distance: int, qpu_count: int, seed_count: int, **keys: object) -> qpunet.Sweep:
    circuit = {"generator": "surface_code:rotated_memory_x", "noise": 0.001}
    return qpunet.Sweep(
        circuit=circuit | {"distance": distance, "rounds": distance},
        network={"qpu_count": qpu_count},
        plan={"partition": "graph", "remote_gate": "gate"},
        sweep={"seed": [secrets.randbits(60) for _ in range(seed_count)]},
        **keys,
    )


_LONG_SWEEPS = {
    "bposd": lambda: create_sweep(9, 4, 1, decoder="bposd", batch_size=65536, shots=10**7),
    "estimates": lambda: create_sweep(
        25, 28, 2, shots=64, qpu={"t2": "60 s"}, estimate={"precision": 1.02}
    ),
}


def time_small_sweep(client: qpunet.Client, timeout_s: float) -> str:
    started_at, first_s = time.monotonic(), None
    sweep_id = client.submit(create_sweep(7, 4, 6, shots=1_000_000, batch_size=65536))
    while (elapsed_s := time.monotonic() - started_at) < timeout_s:
        progress = client.get_progress(sweep_id)
        first_s = first_s or (round(elapsed_s, 1) if progress["committed_shots"] else None)
        if progress["state"] == "completed":
            return f"first result {first_s} s, finished {elapsed_s:.1f} s"
        time.sleep(0.1)
    client.cancel(sweep_id)
    return f"first result {first_s} s, unfinished after {timeout_s:g} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--timeout", type=float, default=60)
    options = parser.parse_args()
    with qpunet.LocalCluster(cores=options.cores) as cluster:
        client = cluster.client
        print("alone:", time_small_sweep(client, options.timeout), flush=True)
        for name, create_long_sweep in _LONG_SWEEPS.items():
            token = client.request("POST", "/v1/users", json={"name": name}).json()["token"]
            with qpunet.Client(dataclasses.replace(client.settings, token=token)) as other:
                sweep_id, started_at = other.submit(create_long_sweep()), time.monotonic()
                time.sleep(25)
                outcome = time_small_sweep(client, options.timeout)
                [row] = [x for x in client.get_cluster_status()["users"] if x["user"] == name]
                charge = f"{row['cpu_seconds']:.0f} s in {time.monotonic() - started_at:.0f} s"
                print(f"beside {name}: {outcome}; that user was charged {charge}", flush=True)
                other.cancel(sweep_id)


if __name__ == "__main__":
    main()
