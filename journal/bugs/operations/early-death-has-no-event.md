# A node that died soon after its start had no event

The history compares lists of processes twice a second. A node that a status had shown, and that died before the next comparison, was never missed.
The dashboard's test hit this once a cluster started and the page opened within 0.7 s. Each status now also updates the history.
