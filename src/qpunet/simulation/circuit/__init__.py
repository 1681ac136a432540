"""Circuit input and its array form."""
