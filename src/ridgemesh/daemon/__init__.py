"""The driver that runs one node with real sockets, clocks and disks."""
