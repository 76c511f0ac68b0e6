# Segments
