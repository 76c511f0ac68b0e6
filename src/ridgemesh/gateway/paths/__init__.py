"""Hub paths to the attached handhelds."""
