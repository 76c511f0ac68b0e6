"""Construction of a node by role. Each process imports only the layers that its role uses."""

from dataclasses import replace

from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Role
from ridgemesh.node.base import Node
from ridgemesh.node.context import NodeContext


def create_node(context: NodeContext, now_s: float) -> Node:
    """Boot a node. It may call its ports before this function returns."""
    # Under a duty cycle below 10%, a gateway's bundles take the airtime of replies that it has admitted (P5).
    if not context.radio_parameters.allows_overtaking:
        context = replace(context, custody_flash=None)
    if isinstance(context.roster, CertifiedRoster):
        from ridgemesh.node.certificates.factory import create_certified_node

        return create_certified_node(context, now_s)
    match context.role:
        case Role.RELAY:
            from ridgemesh.node.relay import RelayNode

            return RelayNode(context, now_s)
        case Role.GATEWAY:
            from ridgemesh.node.gateway import GatewayNode

            return GatewayNode(context, now_s)
        case Role.HANDHELD:
            from ridgemesh.node.handheld import HandheldNode

            return HandheldNode(context, now_s)
        case Role.COORDINATOR:
            from ridgemesh.node.coordinator import CoordinatorNode

            return CoordinatorNode(context, now_s)
        case Role.OUTSIDER:
            from ridgemesh.node.backbone_endpoint import BackboneEndpointNode

            return BackboneEndpointNode(context, now_s)
