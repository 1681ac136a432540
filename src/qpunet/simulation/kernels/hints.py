"""Code-generation hints, which a kernel calls as its first statement."""

from typing import Any

from numba import types
from numba.extending import intrinsic


def _create_hint(*attributes: str) -> Any:
    """Return an intrinsic that adds LLVM function attributes to the kernel that calls it."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        for attribute in attributes:
            builder.function.attributes.add(attribute)
        return context.get_dummy_value()

    return intrinsic(lambda _: (types.none(), generate))


keep_loops_rolled = _create_hint("optsize")
"""Stops LLVM from unrolling and vectorizing loops. That only adds mispredictions to loops of about
five iterations, and makes loops over explicit vectors exceed the instruction cache."""
keep_code_compact = _create_hint("optsize", "noinline")
"""`keep_loops_rolled` for a large kernel, which LLVM would also compile again in each caller."""
prevent_inlining = _create_hint("noinline")
"""Keeps the callers' values out of a hot loop's register allocation, and its loops still unroll."""
