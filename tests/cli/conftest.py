from support.daemon_fixtures import create_listener, directories, hub_port, reserved_port, start_node  # noqa: F401
