"""Creation, administration, backup and restoration of clusters."""
