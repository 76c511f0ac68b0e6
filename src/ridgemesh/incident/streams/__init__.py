"""The incident log as numbered streams, which coordinators and the stores of gateways hold."""
