"""The offline authority: from a roster spreadsheet to node directories and signed updates."""
