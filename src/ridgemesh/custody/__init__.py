"""Bundles and their custody: forwarding, carrying and waiting for members without a route."""
