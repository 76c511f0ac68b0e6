# Planning cells

Cells need a plan: each relay's parent, home frequency and appointments. `radio/planning/` ports the planner of the C++ model of cells, with the constants that were tuned there on seeds 825-848.
