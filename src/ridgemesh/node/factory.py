"""Construction of a node by role. Each process imports only the layers that its role uses."""

from ridgemesh.crypto.roster import Role
from ridgemesh.node.base import Node
from ridgemesh.node.context import NodeContext


def create_node(context: NodeContext, now_s: float) -> Node:
    """Boot a node. It may call its ports before this function returns."""
    match context.role:
        case Role.RELAY:
            from ridgemesh.node.certificates.relay import CertifiedRelayNode

            return CertifiedRelayNode(context, now_s)
        case Role.GATEWAY:
            from ridgemesh.node.certificates.gateway import CertifiedGatewayNode

            return CertifiedGatewayNode(context, now_s)
        case Role.HANDHELD:
            from ridgemesh.node.certificates.handheld import CertifiedHandheldNode

            return CertifiedHandheldNode(context, now_s)
        case Role.COORDINATOR:
            from ridgemesh.node.certificates.coordinator import CertifiedCoordinatorNode

            return CertifiedCoordinatorNode(context, now_s)
        case Role.OUTSIDER:
            from ridgemesh.node.backbone_endpoint import BackboneEndpointNode

            return BackboneEndpointNode(context, now_s)
