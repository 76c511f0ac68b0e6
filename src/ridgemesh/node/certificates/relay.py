"""A relay that follows the statement. It needs a certificate only to grant its holder a new key."""

from ridgemesh.node.certificates.updater import StatementUpdater
from ridgemesh.node.relay import RelayNode


class CertifiedRelayNode(RelayNode):
    UPDATER_TYPE = StatementUpdater
