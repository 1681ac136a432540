"""Failing writes in the test's own process."""

import resource
from contextlib import contextmanager


@contextmanager
def limit_file_size(size):
    """Make every write beyond offset `size` fail, as on a full copy-on-write file system."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
