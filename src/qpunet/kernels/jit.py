"""Decorators that compile functions with Numba and cache the machine code on disk.

Numba invalidates a cached function only when its own file changes, although it embeds the callees
and constants of other files. The cache directory is therefore keyed by the text of the module and
of every module of this package that it imports, directly or not.

`fastmath` stays off: it would let results differ between processors.
"""

import functools
import hashlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba

from qpunet.paths import get_cache_directory

_Function = TypeVar("_Function", bound=Callable[..., Any])
_SOURCE_ROOT = Path(__file__).parents[2]
_IMPORT = re.compile(r"^from (qpunet[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)


@functools.cache
def _read_module(module_name: str) -> str:
    path = _SOURCE_ROOT.joinpath(*module_name.split(".")).with_suffix(".py")
    return path.read_text(encoding="utf-8") if path.is_file() else ""


@functools.cache
def _hash_dependencies(module_name: str) -> str:
    sources: dict[str, str] = {}
    pending = [module_name]
    while pending:
        name = pending.pop()
        if name not in sources:
            sources[name] = _read_module(name)
            for package, members in _IMPORT.findall(sources[name]):
                pending += [package, *(f"{package}.{m}" for m in re.findall(r"\w+", members))]
    text = "".join(sources[name] for name in sorted(sources))
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def _widen_integers(kind: Any) -> Any:
    if isinstance(kind, numba.types.BaseAnonymousTuple):
        return numba.types.Tuple([*map(_widen_integers, kind)])
    is_integer = isinstance(kind, numba.types.Integer)
    return numba.types.int64 if is_integer else numba.types.unliteral(kind)


class _Kernel:
    """A function with two lazily created dispatchers, one for Python and one for other kernels.

    Most kernels are only called by others. Their dispatcher leaves out the code that unboxes
    Python arguments, which takes longer to compile than a typical body, and needs no cache.
    """

    def __init__(
        self, function: Callable[..., Any], widens_integers: bool, **options: bool
    ) -> None:
        functools.update_wrapper(self, function)
        self._function, self._widens_integers = function, widens_integers
        # A callee would otherwise inherit `forceinline` from the first kernel that calls it.
        defaults = {"error_model": "numpy", "no_cfunc_wrapper": True, "forceinline": False}
        self._options = defaults | options
        # Read at import: the files may be upgraded before the first call.
        self._source_digest = _hash_dependencies(function.__module__)

    @functools.cached_property
    def dispatcher(self) -> Any:
        """The cached dispatcher that Python calls."""
        original_directory = numba.config.CACHE_DIR
        root = Path(original_directory or get_cache_directory() / "kernels")
        numba.config.CACHE_DIR = str(root / self._source_digest)
        try:
            return numba.njit(cache=True, nogil=True, **self._options)(self._function)
        finally:
            numba.config.CACHE_DIR = original_directory

    @functools.cached_property
    def _numba_type_(self) -> Any:
        """Numba reads this attribute when a kernel refers to the function."""
        callee = self._callee = numba.njit(no_cpython_wrapper=True, **self._options)(self._function)
        get_template = callee.get_call_template
        convert = _widen_integers if self._widens_integers else numba.types.unliteral
        callee.get_call_template = lambda args, kws: get_template([*map(convert, args)], kws)
        return numba.types.Dispatcher(callee)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self.dispatcher(*args, **kwargs)


def kernel(function: _Function) -> _Function:
    """Compile `function` on its first call, without bounds or zero-division checks."""
    return cast(_Function, _Kernel(function, False))


def leaf_kernel(function: _Function) -> _Function:
    """Compile a function that allocates no array, without reference counting.

    Passing or slicing an array then costs no atomic operation.
    """
    return cast(_Function, _Kernel(function, False, _nrt=False))


def inline_kernel(function: _Function) -> _Function:
    """Like `leaf_kernel`, and LLVM always inlines the function into its callers."""
    return cast(_Function, _Kernel(function, False, _nrt=False, forceinline=True))


def int64_kernel(function: _Function) -> _Function:
    """Like `leaf_kernel`, and calling kernels convert every integer argument to int64.

    Numba otherwise compiles a function again for each integer width.
    """
    return cast(_Function, _Kernel(function, True, _nrt=False))


def inline_int64_kernel(function: _Function) -> _Function:
    """Like `int64_kernel`, and LLVM always inlines the function into its callers."""
    return cast(_Function, _Kernel(function, True, _nrt=False, forceinline=True))
