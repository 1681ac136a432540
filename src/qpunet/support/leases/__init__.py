"""What an executor and its host exchange. Both the compute and the control packages import it."""
