"""Runs independent steps of one compilation on several threads, with results in a fixed order."""

from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class ThreadPool:
    """`thread_count` threads, the calling one included."""

    def __init__(self, thread_count: int = 1) -> None:
        self._executor = ThreadPoolExecutor(thread_count - 1) if thread_count > 1 else None

    def map_items(
        self, function: Callable[[_Item], _Result], items: Iterable[_Item]
    ) -> list[_Result]:
        """Return `function` of each of `items`, or raise the error of the first that fails.

        The caller runs the items that no thread has started, so nested calls cannot deadlock.
        """
        if self._executor is None:
            return [function(item) for item in items]
        arguments = list(items)
        futures = [self._executor.submit(function, item) for item in arguments]
        for index, item in enumerate(arguments):
            if futures[index].cancel():
                futures[index] = Future()
                try:
                    futures[index].set_result(function(item))
                except Exception as error:
                    futures[index].set_exception(error)
        return [future.result() for future in futures]
