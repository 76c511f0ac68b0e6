"""The Reticulum wire protocol, LXMF and the hub."""
