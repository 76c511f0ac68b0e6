"""Field conditions and faults: their scenarios, and the figures that `benchmarks/field.py` measures."""
