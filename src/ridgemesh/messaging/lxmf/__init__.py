"""Messages to and from ordinary LXMF clients."""
