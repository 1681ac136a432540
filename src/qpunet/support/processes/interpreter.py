"""Shortens the start and the exit of a Python process with many modules."""

import contextlib
import gc
import os
import sys
from collections.abc import Iterator
from typing import NoReturn


@contextlib.contextmanager
def freeze_imports() -> Iterator[None]:
    """Run a block without garbage collections, and exempt all existing objects from later ones."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def exit_without_teardown(exit_code: int = 0) -> NoReturn:
    """Exit without `atexit` handlers and without freeing each object."""
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(exit_code)
