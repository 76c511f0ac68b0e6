"""Surveys the district over the air, and distributes the plan of cells."""
