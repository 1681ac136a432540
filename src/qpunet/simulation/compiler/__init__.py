"""Pure, deterministic compilation of a configuration to node programs."""
