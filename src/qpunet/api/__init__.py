"""The parts of the Python API besides `Client`."""
