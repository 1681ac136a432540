"""What starts, provisions, administers, monitors and backs up hosts."""
