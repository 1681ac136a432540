"""The commutation test for kernels. It is not in `gates`, so that parsing does not load Numba."""

from qpunet.simulation.kernels.jit import inline_kernel


@inline_kernel
def anticommute(p: int, q: int) -> bool:
    """Return whether the single-qubit Paulis `p` and `q` anticommute."""
    return p != 0 and q != 0 and p != q
