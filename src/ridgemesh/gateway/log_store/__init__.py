"""The sealed records of the incident log that a gateway keeps on flash."""
