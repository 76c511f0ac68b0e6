"""A team of the day lists its members by short addresses, which a later guest can get."""

from support.certificates import CertifiedDistrict, create_applicant
from support.simulation import call_node

from ridgemesh.incident.assignments import list_teammates
from ridgemesh.incident.team_changes import TeamService


def test_team_does_not_list_the_next_holder_of_a_guests_short_address():
    district = CertifiedDistrict(["handheld0"])
    simulation, coordinator, member = (
        district.simulation,
        *map(district.nodes.get, ["coordinator0", "handheld2"]),
    )
    district.publish_changes()
    guest = district.start_member("handheld0")

    def list_teammate_names():
        return [teammate.call_sign for teammate in list_teammates(member.node.messenger.context)]

    service = TeamService(coordinator.node.messenger)
    call_node(coordinator, service.save_team, "Hasty", [guest.address, member.address], "Segment 3")
    simulation.wait_until(lambda: list_teammate_names() == ["handheld0"], 300)
    simulation.crash_node(guest)
    district.revoke_members("handheld0")
    simulation.wait_until(lambda: not list_teammate_names(), 1800)

    successor = create_applicant("Successor", short_address=district.get_short_address("handheld0"))
    district.issuer.certify_member(successor)
    district.publish_changes()
    data = district.issuer.roster.certificates.read_data(successor.short_address)
    call_node(member, member.node.updater.store_certificate, data)
    assert member.host.membership.roster.get_member(successor.short_address).call_sign == "Successor"
    simulation.advance_time(120)
    assert list_teammate_names() == []
