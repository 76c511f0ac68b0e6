"""The state arena and the interfaces between protocol logic and its drivers."""
