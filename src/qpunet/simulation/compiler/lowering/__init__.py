"""Turns a scheduled circuit into the programs of link nodes and QPU nodes."""
