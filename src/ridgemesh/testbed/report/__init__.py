"""The figures and pages that describe a run."""
