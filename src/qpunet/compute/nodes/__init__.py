"""QPU, link and decoder processes, and the transport between them."""
