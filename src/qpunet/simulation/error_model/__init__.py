"""A circuit's faults, and the detectors and observables that they flip."""
