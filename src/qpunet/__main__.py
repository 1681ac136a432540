"""`python -m qpunet`."""

from qpunet.cli import main

main()
