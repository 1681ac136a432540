"""Finds the `sinter.Decoder` plug-ins that the operator has installed."""

from importlib.metadata import EntryPoint, entry_points

from qpunet.errors import RefusalError

ENTRY_POINT_GROUP = "qpunet.decoders"
"""Each entry point names a callable without arguments that returns a `sinter.Decoder`."""


def find_plugin(name: str) -> EntryPoint:
    """Return the entry point called `name`, without importing it.

    Raises:
        RefusalError: there is none.
    """
    plugins = entry_points(group=ENTRY_POINT_GROUP)
    if name not in plugins.names:
        installed = ", ".join(sorted(plugins.names)) or "none"
        raise RefusalError(f"decoder plug-in {name!r} is not installed; installed: {installed}")
    return plugins[name]
