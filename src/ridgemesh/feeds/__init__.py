"""Map formats: GPX, GeoJSON and Cursor on Target."""
