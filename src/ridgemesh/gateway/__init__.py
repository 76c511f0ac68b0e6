"""The boundary between backbone and radio: filter, whitelist, journal and catch-up."""
