"""Decorators that compile functions with Numba and cache the machine code on disk.

Numba invalidates a cached function only when its own file changes, although it embeds the callees
and constants of other files. The cache directory is therefore keyed by the text of the module and
of every module of this package that it imports, directly or not.

`fastmath` stays off: it would let results differ between processors.
"""

import functools
import hashlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba

from qpunet.simulation.kernels.cache import MachineCodeCache
from qpunet.support.interrupts import enforce_interrupts

_Function = TypeVar("_Function", bound=Callable[..., Any])
_SOURCE_ROOT = Path(__file__).parents[3]
_IMPORT = re.compile(r"^from (qpunet[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)


@functools.cache
def _describe_file(file_name: str) -> tuple[bytes, list[str]]:
    """Return the digest of a source file, and the files of this package that it imports."""
    content = Path(file_name).read_bytes()
    module_names = [
        name
        for package, members in _IMPORT.findall(content.decode())
        for name in (package, *(f"{package}.{member}" for member in re.findall(r"\w+", members)))
    ]
    paths = (f"{_SOURCE_ROOT}/{name.replace('.', '/')}.py" for name in module_names)
    return hashlib.sha256(content).digest(), list(filter(os.path.isfile, paths))


@functools.cache
def _hash_dependencies(file_name: str) -> str:
    digests: dict[str, bytes] = {}
    pending = [file_name]
    while pending:
        if (name := pending.pop()) not in digests:
            digests[name], imported_names = _describe_file(name)
            pending += imported_names
    return hashlib.sha256(b"".join(sorted(digests.values()))).hexdigest()[:16]


def _widen_integers(kind: Any) -> Any:
    if isinstance(kind, numba.types.BaseAnonymousTuple):
        return numba.types.Tuple([*map(_widen_integers, kind)])
    is_integer = isinstance(kind, numba.types.Integer)
    return numba.types.int64 if is_integer else numba.types.unliteral(kind)


def _has_named_tuple(kind: Any) -> bool:
    if isinstance(kind, numba.types.BaseAnonymousTuple):
        return any(map(_has_named_tuple, kind))
    return isinstance(kind, numba.types.BaseNamedTuple)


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
        self._source_digest = _hash_dependencies(function.__code__.co_filename)
        self._may_return_named_tuple, self._signature_count = True, 0
        _kernels.append(self)

    @functools.cached_property
    def cache(self) -> MachineCodeCache:
        return MachineCodeCache(self._function, self._source_digest)

    @functools.cached_property
    def dispatcher(self) -> Any:
        """The cached dispatcher that Python calls."""
        dispatcher = numba.njit(nogil=True, **self._options)(self._function)
        dispatcher._cache = self.cache
        return dispatcher

    @functools.cached_property
    def _numba_type_(self) -> Any:
        """Numba reads this attribute when a kernel refers to the function."""
        callee = self._callee = numba.njit(no_cpython_wrapper=True, **self._options)(self._function)
        get_template = callee.get_call_template
        convert = _widen_integers if self._widens_integers else numba.types.unliteral
        callee.get_call_template = lambda args, kws: get_template([*map(convert, args)], kws)
        return numba.types.Dispatcher(callee)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if not self._may_return_named_tuple:
            return self.dispatcher(*args, **kwargs)
        with enforce_interrupts():
            result = self.dispatcher(*args, **kwargs)
        if self._signature_count != len(self.dispatcher.overloads):
            signatures = self.dispatcher.nopython_signatures  # Slow: it hashes each type.
            self._may_return_named_tuple = any(_has_named_tuple(s.return_type) for s in signatures)
            self._signature_count = len(signatures)
        return result


_kernels: list[_Kernel] = []


def load_cached_kernels() -> None:
    """Load all cached code of the imported modules, which forked children then share."""
    for item in _kernels:
        for signature in item.cache.list_signatures():
            item.dispatcher.compile(signature)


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
