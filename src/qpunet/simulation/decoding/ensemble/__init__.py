"""Decoder `bp-ensemble`: belief propagation on hypergraphs, one run in each lane of a vector.

Lanes never mix and all arithmetic is on integers, so a prediction depends on neither the other
shots nor the processor. See journal/hypergraph-decoding.md.
"""
