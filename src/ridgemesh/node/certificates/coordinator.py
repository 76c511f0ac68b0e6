"""A coordinator that holds every certificate."""

from ridgemesh.core.arena import Arena
from ridgemesh.node.certificates.backbone_exchange import BackboneExchange
from ridgemesh.node.certificates.updater import StatementUpdater
from ridgemesh.node.context import NodeContext
from ridgemesh.node.coordinator import CoordinatorNode


class CertifiedCoordinatorNode(CoordinatorNode):
    updater: StatementUpdater

    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self.updater = StatementUpdater(context, Arena(StatementUpdater.STATE_BYTES), self, now_s)
        self._updates = BackboneExchange(self.updater, self._session)
