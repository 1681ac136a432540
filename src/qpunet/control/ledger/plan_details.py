"""Stores the large parts of a plan once for each sweep, whose families of plans share them.

The rest of a reference plan has 3 of its 40 KB, and most reads need nothing else.
"""

import hashlib
from base64 import b64decode, b64encode
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from qpunet.spec.plan_summary import DETAIL_KEYS, NETWORK_KEYS
from qpunet.spec.plans import Plan

_SUMMARY_KEYS = (*NETWORK_KEYS, *DETAIL_KEYS)
"""Only detailed results have them."""

_SERIALIZED_PLAN = "serialized_plan"
_SUMMARY_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def extract_details(plan: Plan) -> tuple[Plan, dict[str, str]]:
    """Return `plan` with `detail_digests` in place of its large parts, and those by digest."""
    try:
        summary = _SUMMARY_DECODER.decode(plan.summary_json)
    except (msgspec.DecodeError, RecursionError):
        return replace(plan, detail_digests={}), {}
    parts = {name: bytes(summary.pop(name)) for name in _SUMMARY_KEYS if name in summary}
    parts[_SERIALIZED_PLAN] = b64encode(plan.serialized_plan)
    digests = {name: hashlib.sha256(part).hexdigest()[:32] for name, part in parts.items()}
    summary_json = msgspec.json.encode(summary).decode()
    plan = replace(plan, serialized_plan=b"", summary_json=summary_json, detail_digests=digests)
    return plan, {digests[name]: part.decode() for name, part in parts.items()}


def insert_details(plan: Plan, get_detail: Callable[[str], str]) -> Plan:
    """Return the argument of `extract_details`, apart from the order of its summary's keys."""
    if not plan.detail_digests:
        return plan
    parts = {name: get_detail(digest) for name, digest in plan.detail_digests.items()}
    serialized_plan = b64decode(parts.pop(_SERIALIZED_PLAN))
    members = [plan.summary_json[1:-1], *(f'"{name}":{text}' for name, text in parts.items())]
    summary_json = f"{{{','.join(filter(None, members))}}}"
    return replace(
        plan, serialized_plan=serialized_plan, summary_json=summary_json, detail_digests={}
    )
