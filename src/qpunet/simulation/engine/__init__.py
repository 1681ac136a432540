"""Random streams, frame kernels and the link timeline. No I/O."""
