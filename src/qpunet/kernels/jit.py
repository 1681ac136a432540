"""Decorators that compile functions with Numba and cache the machine code on disk.

Numba invalidates a cached function only when its own file changes, although it embeds the callees
and constants of other files. The cache directory is therefore keyed by the text of the module and
of every module of this package that it imports, directly or not.

`fastmath` stays off: it would let results differ between processors.
"""

import contextlib
import functools
import hashlib
import pickle
import re
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

from qpunet.kernels.signals import defer_signals_during_boxing
from qpunet.paths import create_writable_directory, list_cache_directories

_Function = TypeVar("_Function", bound=Callable[..., Any])
_SOURCE_ROOT = Path(__file__).parents[2]
_CONFIG_LOCK = threading.Lock()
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


def _has_named_tuple(kind: Any) -> bool:
    if isinstance(kind, numba.types.BaseAnonymousTuple):
        return any(map(_has_named_tuple, kind))
    return isinstance(kind, numba.types.BaseNamedTuple)


def _list_kernel_directories() -> list[Path]:
    """Return the roots of the cache. The first is writable, and the others are only read."""
    configured = [Path(numba.config.CACHE_DIR)] if numba.config.CACHE_DIR else []
    if configured and create_writable_directory(configured[0]):
        return configured
    return [*(directory / "kernels" for directory in list_cache_directories()), *configured]


def get_kernel_directory() -> Path:
    """Return the writable root of the cache. Machines of any processor types may share it."""
    return _list_kernel_directories()[0]


class _CacheFiles:
    """Stores a function's machine code in one file for each signature and processor type.

    Numba's `IndexDataCacheFile` numbers its files through an index that it does not lock. Two
    writers can thus leave an index that names the code for another processor or signature.
    """

    def __init__(self, indexed_files: Any, directories: list[Path]) -> None:
        self._files, self._directories = indexed_files, directories

    def _get_name(self, key: object) -> Path:
        identity = repr((key, self._files._version, self._files._source_stamp))
        digest = xxhash.xxh3_64_hexdigest(identity.encode())
        return Path(self._files._index_name).with_suffix(f".{digest}.nbc")

    def save(self, key: object, data: object) -> None:
        content = self._files._dump(data)
        path = self._directories[0] / self._get_name(key)
        with contextlib.suppress(OSError), self._files._open_for_write(path) as file:
            file.write(xxhash.xxh3_64_digest(content) + content)

    def load(self, key: object) -> object:
        """Return None if each directory's file is missing, or damaged as by a power loss."""
        for directory in self._directories:
            with contextlib.suppress(OSError), (directory / self._get_name(key)).open("rb") as file:
                checksum, content = file.read(8), file.read()
                if checksum == xxhash.xxh3_64_digest(content):
                    return pickle.loads(content)
        return None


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
        self._may_return_named_tuple = True

    @functools.cached_property
    def dispatcher(self) -> Any:
        """The cached dispatcher that Python calls."""
        with _CONFIG_LOCK:
            original_directory = numba.config.CACHE_DIR
            roots = [root / self._source_digest for root in _list_kernel_directories()]
            numba.config.CACHE_DIR = str(roots[0])
            try:
                dispatcher = numba.njit(cache=True, nogil=True, **self._options)(self._function)
            finally:
                numba.config.CACHE_DIR = original_directory
        # Numba's own path lacks `_source_digest` if it cannot write in `roots[0]`.
        cache = dispatcher._cache
        name = cache._impl.locator.get_suitable_cache_subpath(self._function.__code__.co_filename)
        cache._cache_file = _CacheFiles(cache._cache_file, [root / name for root in roots])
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
        with defer_signals_during_boxing():
            result = self.dispatcher(*args, **kwargs)
        kinds = (signature.return_type for signature in self.dispatcher.nopython_signatures)
        self._may_return_named_tuple = any(map(_has_named_tuple, kinds))
        return result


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
