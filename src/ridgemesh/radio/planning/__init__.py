"""The planner of cells: trees, frequencies, periods and appointments. It runs on a coordinator."""
