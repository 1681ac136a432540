"""Kernels whose implementation is chosen at compile time, by the class of one named tuple."""

from collections.abc import Callable
from typing import Any, TypeVar

from numba.extending import overload

_Function = TypeVar("_Function", bound=Callable[..., Any])


def implement_kernel(declaration: Callable[..., Any], owner: type) -> Callable[[_Function], Any]:
    """Make kernels call the decorated one for `declaration`, if an argument is an `owner`.

    `declaration` is a plain function whose body is only its docstring.
    """

    def register(implementation: _Function) -> _Function:
        def call_implementation(*arguments: Any) -> Any:
            return implementation(*arguments)

        def select_implementation(*kinds: Any) -> Any:
            is_owned = any(getattr(kind, "instance_class", None) is owner for kind in kinds)
            return call_implementation if is_owned else None

        options = {"_nrt": False, "forceinline": True, "error_model": "numpy"}
        overload(declaration, jit_options=options, strict=False)(select_implementation)
        return implementation

    return register
