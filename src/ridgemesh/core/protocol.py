"""The version that radio frames and members' backbone datagrams state."""

# Raise it once in each release that changes either format. A node counts other versions and reads none.
PROTOCOL_VERSION = 3
