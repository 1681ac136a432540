"""A controller that follows docs/physical-model.md event by event, in integer picoseconds.

It was written from that page without reading the engine, and must stay independent of it: where
the two differ, the page decides.
Switches and deadlines were added later, by the author of that part of the engine.
"""
