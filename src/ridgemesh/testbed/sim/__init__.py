"""The virtual-time driver, and the models of radio, backbone and flash."""
