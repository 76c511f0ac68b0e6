"""A handheld recognizes the proofs of its broadcast."""

from support.simulation import call_node, create_simulation

from ridgemesh.incident.groups import GroupService


def test_proofs_through_another_gateway_need_no_unicast_copy():
    simulation = create_simulation(
        handheld_count=24, gateway_count=2, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    sender, members = simulation.handhelds[0], simulation.handhelds[-5::2]
    for handheld in simulation.handhelds[1:]:
        if handheld not in members:
            simulation.crash_node(handheld)
    simulation.advance_time(120)
    call_node(sender, GroupService(sender.node.messenger).send_group_message, None, "Subject found")
    simulation.advance_time(120 + 3 * 24 + 15)  # The proof window, and the transit.
    delivered = {message.recipient for message in sender.store.list_outbox(status="delivered")}
    assert delivered >= {member.address for member in members}
