"""The public interface of the exact matcher. See docs/architecture.md."""

from qpunet.simulation.decoding.matching import Matcher, build_matching_tables

__all__ = ["Matcher", "build_matching_tables"]
