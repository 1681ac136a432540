# A year of history
