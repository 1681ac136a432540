"""Runs independent steps of one compilation on several threads, with results in a fixed order."""

import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Generic, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class locked_property(Generic[_Result]):
    """A `functools.cached_property` that concurrent readers of one instance compute only once.

    That one locks all instances together in Python 3.11, and none in later versions.
    """

    def __init__(self, function: Callable[[Any], _Result]) -> None:
        self._function, self.__doc__ = function, function.__doc__

    def __get__(self, instance: object, owner: type | None = None) -> _Result:
        name, values = self._function.__name__, vars(instance)
        with values.setdefault(f"{name} lock", threading.Lock()):
            if name not in values:
                values[name] = self._function(instance)
        result: _Result = values[name]
        return result


class ThreadPool:
    """`thread_count` threads, the calling one included."""

    def __init__(self, thread_count: int = 1) -> None:
        self.thread_count = thread_count
        self._executor = ThreadPoolExecutor(thread_count - 1) if thread_count > 1 else None

    def map_items(
        self, function: Callable[[_Item], _Result], items: Iterable[_Item]
    ) -> list[_Result]:
        """Return `function` of each of `items`, or raise the error of the first that fails.

        The caller runs the items that no thread has started, so nested calls cannot deadlock.
        """
        arguments = list(items)
        if self._executor is None or len(arguments) == 1:
            return [function(item) for item in arguments]
        futures = [self._executor.submit(function, item) for item in arguments]
        for index, item in enumerate(arguments):
            if futures[index].cancel():
                futures[index] = Future()
                try:
                    futures[index].set_result(function(item))
                except Exception as error:
                    futures[index].set_exception(error)
        return [future.result() for future in futures]
