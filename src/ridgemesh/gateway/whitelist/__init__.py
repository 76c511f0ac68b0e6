"""The boundary filter, its tables and their copy on flash."""
