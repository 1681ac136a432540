"""What several layers share: errors, files, processes, connections and lease messages."""
