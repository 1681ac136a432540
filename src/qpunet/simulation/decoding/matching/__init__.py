"""Exact minimum-weight perfect matching of detection events. See docs/matcher.md."""

from qpunet.simulation.decoding.matching.matcher import Matcher
from qpunet.simulation.decoding.matching.tables import build_matching_tables

__all__ = ["Matcher", "build_matching_tables"]
