"""A district on machines whose power is cut from outside. `benchmarks/power_loss.py` has its commands."""
