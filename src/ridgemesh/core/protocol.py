"""The versions that radio frames, members' backbone datagrams and health reports state."""

# Increment it once per release that changes either format. A node counts and drops other versions.
PROTOCOL_VERSION = 4

# The version of pyproject.toml, which health reports state. Reading it would load several large modules.
RELEASE = "0.8.0"
