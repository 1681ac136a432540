"""Put on the `PYTHONPATH` of a cluster under test, so that its processes run sitecustomize.py."""
