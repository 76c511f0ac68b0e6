from support.provisioning_fixtures import enter_working_directory, nodes_directory  # noqa: F401
