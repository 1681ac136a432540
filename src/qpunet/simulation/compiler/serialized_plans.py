"""The stored form of a plan: the planner's decisions, from which its programs are rebuilt."""

import json

import msgspec
import numpy as np
import zstandard

from qpunet.simulation.compiler.routing_actions import ACTION, Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.spec.plan_summary import AppliedObjective
from qpunet.support.arrays import pack_arrays, unpack_arrays
from qpunet.support.errors import QpunetError
from qpunet.support.zstd_errors import translate_allocation_errors

SERIALIZED_PLAN_VERSION = 3

_DELTA_FIELDS = ("position",)
"""Stored as differences, which repeat from round to round and therefore compress."""


@translate_allocation_errors()
def serialize_plan(
    routing: Routing, options: ScheduleOptions, objective: AppliedObjective | None = None
) -> bytes:
    """Return one byte of `SERIALIZED_PLAN_VERSION`, then a compressed array bundle."""
    arrays = {name: routing.actions[name] for name in ACTION.names or ()}
    arrays |= {name: np.diff(arrays[name], prepend=np.int32(0)) for name in _DELTA_FIELDS}
    arrays |= {"placement": routing.placement, "purification": routing.purification}
    arrays["options"] = np.frombuffer(msgspec.json.encode(options), np.uint8)
    arrays["objective"] = np.frombuffer(msgspec.json.encode(objective), np.uint8)
    return bytes([SERIALIZED_PLAN_VERSION]) + zstandard.compress(pack_arrays(arrays), 12)


@translate_allocation_errors()
def deserialize_plan(
    serialized_plan: bytes,
) -> tuple[Routing, ScheduleOptions, AppliedObjective | None]:
    """Invert `serialize_plan`. The arrays `purification` and `objective` are optional."""
    if not 1 <= serialized_plan[0] <= SERIALIZED_PLAN_VERSION:
        raise QpunetError(
            f"the plan has format version {serialized_plan[0]}, expected 1 to "
            f"{SERIALIZED_PLAN_VERSION}"
        )
    arrays = unpack_arrays(bytearray(zstandard.decompress(serialized_plan[1:])))
    actions = np.zeros(len(arrays["position"]), ACTION)
    for name in ACTION.names or ():
        actions[name] = np.cumsum(arrays[name]) if name in _DELTA_FIELDS else arrays[name]
    values = json.loads(arrays["options"].tobytes())
    if serialized_plan[0] == 1:
        values = {"prefetch_depth": None if values["prefetch"] else 0}
    options = msgspec.convert(values, ScheduleOptions)
    purification = arrays.get("purification", np.zeros((0, 3), np.int32))
    objective = json.loads(bytes(arrays.get("objective", b"null")))
    return Routing(arrays["placement"], actions, purification), options, objective
