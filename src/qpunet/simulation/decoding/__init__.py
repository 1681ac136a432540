"""Detector assembly and decoders. No I/O."""
