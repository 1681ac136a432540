"""Connections between hosts: identities, mutual TLS, RPC and chunked transfer."""
