"""Construction of a member that uses certificates. Each process imports only its own role."""

from pkgutil import resolve_name

from ridgemesh.node.base import Node
from ridgemesh.node.context import NodeContext


def create_certified_node(context: NodeContext, now_s: float) -> Node:
    role = context.role.name
    node: Node = resolve_name(f"{__package__}.{role.lower()}:Certified{role.title()}Node")(context, now_s)
    return node
