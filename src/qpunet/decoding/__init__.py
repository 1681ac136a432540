"""Detector assembly, error models and decoders. No I/O."""
