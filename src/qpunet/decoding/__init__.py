"""Decoders for use outside a sweep."""
