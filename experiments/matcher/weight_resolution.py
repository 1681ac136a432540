"""Counts logical errors at several integer weight scales, on the same shots of a hard graph.

Run from the repository root: python -m experiments.matcher.weight_resolution
"""

import numpy as np
import stim

from benchmarks.decoding.matching_problems import create_circuit_problem, list_defects
from benchmarks.throughput.main_job import NETWORKS, build_case
from qpunet import Sweep
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding import graph as graph_module
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.decoding.models import build_decoder_model

FINEST_SCALE = 256
SCALES = (FINEST_SCALE, 64, 16, 8, 4, 2, 1)
SHOT_COUNT = 200_000

graph_module.WEIGHT_SCALE, graph_module.MAX_WEIGHT = 1 << 14, 1 << 24
text = Sweep(sweep={"case": [build_case("x", NETWORKS[2], "state", 15)]}).export()
graph = create_circuit_problem(text, 1).graph
detectors = build_decoder_model("pymatching", parse_circuit(text))["node_detectors"]
sampler = stim.Circuit(text).compile_detector_sampler(seed=1)
events, observables = sampler.sample(SHOT_COUNT, separate_observables=True)
defects = list_defects(events[:, detectors])
finest_errors = None
for scale in SCALES:
    weights = np.rint(graph.edge_weights * (scale / graph_module.WEIGHT_SCALE)).astype(np.int32)
    matcher = Matcher(build_matching_tables(*graph._replace(edge_weights=weights)))
    errors = matcher.decode(*defects)[0][:, 0] != observables[:, 0]
    finest_errors = errors if finest_errors is None else finest_errors
    excess, deviation = errors.sum() - finest_errors.sum(), np.sqrt((errors != finest_errors).sum())
    print(f"scale {scale}: {errors.sum()} errors, {excess:+} +- {deviation:.0f}", flush=True)
