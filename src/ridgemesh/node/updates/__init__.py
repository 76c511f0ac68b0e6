"""Distribution of roster updates and district keys between running nodes."""
