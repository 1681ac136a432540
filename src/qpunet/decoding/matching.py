"""The public interface of the exact matcher. See docs/matcher.md."""

from qpunet.simulation.decoding.matching import Matcher, build_matching_tables

__all__ = ["Matcher", "build_matching_tables"]
