"""The briefing, the clue log, their photos, and a searcher's request for an update."""

from io import BytesIO
from random import Random

import pytest
from PIL import Image
from support.search import (
    assign_shape,
    call_messenger,
    create_photo,
    create_search,
    create_segment,
    get_context,
)
from support.simulation import call_node

from ridgemesh.daemon.feeds.thumbnails import reduce_photo
from ridgemesh.incident.markers import remove_marker
from ridgemesh.incident.search import clues, photos, shapes
from ridgemesh.incident.search.briefing import (
    read_briefing,
    read_briefing_photo,
    request_briefing_photo,
    save_briefing,
)
from ridgemesh.incident.search.field_maps import list_visible_shapes
from ridgemesh.incident.search.requests import request_update
from ridgemesh.incident.search.team_views import read_team_view
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Location,
    Marker,
    MarkerKind,
    PayloadType,
    PendingReason,
)
from ridgemesh.messaging.store.payloads import list_sent_payloads

pytestmark = pytest.mark.slow

BRIEFING = (
    "Missing: male, 71, 178 cm, grey beard, red shell jacket, black trousers, brown boots size 44 with a worn"
    " heel. Early dementia, diabetic, no insulin since Friday. May not answer to calls and may hide from"
    " strangers. Last seen 14:20 at the upper car park, walking north.\nHazards: cornices on the east ridge,"
    " the river is high below the footbridge. Voice on channel 3. Touch no find: mark it and report it."
)


def send_to_command(node, content, **options):
    call_node(node, node.node.messenger.send_message, COMMAND_RECIPIENT, content, **options)


def test_long_briefing_is_broadcast_and_a_late_joiner_fetches_it_with_its_photo():
    simulation, photo = create_search(handheld_count=12), reduce_photo(create_photo())
    (day, night), (late, *others) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(late)
    call_messenger(day, save_briefing, BRIEFING, photos.save_photo(get_context(day), photo))
    messenger = day.node.messenger
    reasons = {
        messenger.get_pending_reason(m.message_id)
        for m in day.store.list_outbox()
        if m.recipient == late.address
    }
    assert reasons == {PendingReason.PROOF_DEFERRED}  # No part needs a copy for each member.
    simulation.advance_time(120)
    assert {read_briefing(get_context(node)).text for node in (night, *others)} == {BRIEFING}

    simulation.crash_node(day)
    simulation.restart_node(late)
    call_messenger(late, request_update)
    call_messenger(others[0], request_briefing_photo, read_briefing(get_context(others[0])))
    simulation.advance_time(900)
    assert read_briefing(get_context(late))[:2] == (1, BRIEFING)
    photo_id = read_briefing(get_context(others[0])).photo_id
    assert photos.read_photo(others[0].store, photo_id, COMMAND_RECIPIENT).data == photo
    assert photos.read_photo(late.store, photo_id, COMMAND_RECIPIENT).parts == {}

    call_messenger(night, save_briefing, "", None)
    simulation.advance_time(120)
    assert {read_briefing(get_context(node))[:2] for node in simulation.handhelds} == {(2, "")}
    simulation.assert_promises_kept()


def test_photo_does_not_cross_the_radio_again_for_a_changed_text():
    simulation, photo = create_search(handheld_count=1), reduce_photo(create_photo())
    day, (searcher,) = simulation.coordinators[0], simulation.handhelds
    context = get_context(searcher)
    for text in "Red jacket", "Blue jacket":
        call_messenger(day, save_briefing, text, photos.save_photo(get_context(day), photo))
        simulation.advance_time(60)
        card = read_briefing(context)
        assert not read_briefing_photo(context, card).is_requested
        call_messenger(searcher, request_briefing_photo, card)
        assert read_briefing_photo(context, card).is_requested
        simulation.advance_time(600)
        progress = read_briefing_photo(context, read_briefing(context))
        assert progress.data == photo
    assert len(list_sent_payloads(day.store, PayloadType.BLOB)) == progress.part_count
    simulation.assert_promises_kept()


def test_update_has_teammates_and_markers_and_omits_what_the_handheld_holds():
    simulation = create_search(handheld_count=7)
    day, (searcher, teammate, *_, stranger) = simulation.coordinators[0], simulation.handhelds
    shapes.add_shapes(get_context(day), [create_segment("A", Random(1))], False)
    call_messenger(day, assign_shape, "A", "Team 0")
    for node, lat in (teammate, 46.51), (stranger, 46.52):
        send_to_command(node, Location(lat, 7.8), fix_time_s=node.host.get_utc_s())
    send_to_command(stranger, marker := Marker(MarkerKind.HAZARD, Location(46.53, 7.81), "Loose rock"))
    simulation.advance_time(300)
    message_count = len(searcher.store.list_inbox())
    call_messenger(searcher, request_update)
    simulation.advance_time(120)

    view = read_team_view(get_context(searcher))
    assert [position[:2] for position in view.positions] == [(teammate.address, Location(46.51, 7.8))]
    assert view.created_at_s - view.positions[0].fixed_at_s == pytest.approx(300, abs=30)
    assert view.markers == [marker] and len(list_visible_shapes(get_context(searcher))) == 1
    answer, *older = searcher.store.list_inbox()
    assert len(older) == message_count and len(answer.content.data) < 80
    simulation.assert_promises_kept()


def test_clue_keeps_its_number_and_its_photo_arrives_across_restarts_of_both_ends():
    simulation, photo = create_search(handheld_count=1, relay_count=1), reduce_photo(create_photo())
    (day, night), (finder,) = simulation.coordinators, simulation.handhelds
    for text in "Glove", "Boot print", "Wrapper":
        send_to_command(finder, Marker(MarkerKind.CLUE, Location(46.5, 7.8), text))
        simulation.advance_time(30)
    glove, boot_print, _ = clues.list_current_clues(get_context(day))
    call_messenger(day, remove_marker, glove.report.marker_id)
    clues.change_clue(get_context(day), boot_print, clues.ClueStatus.RELEVANT, "Size 44")
    photo_id = photos.save_photo(get_context(finder), photo)
    call_messenger(
        finder, clues.attach_photo, clues.get_clue(get_context(finder), boot_print.report.marker_id), photo_id
    )
    simulation.advance_time(120)
    assert [
        (c.number, c.status, c.is_removed, c.photo_id) for c in clues.list_current_clues(get_context(night))
    ] == [
        (1, "new", True, b""),
        (2, "relevant", False, photo_id),
        (3, "new", False, b""),
    ]

    call_messenger(night, photos.request_photo, photo_id, finder.address)
    simulation.wait_until(lambda: len(photos.read_photo(day.store, photo_id, finder.address).parts) >= 2, 600)
    for node in finder, day, night:
        simulation.crash_node(node)
    simulation.advance_time(600)
    for node in finder, day, night:
        simulation.restart_node(node)
    simulation.advance_time(1500)
    for node in day, night:
        progress = photos.read_photo(node.store, photo_id, finder.address)
        assert progress.data == photo
    assert (
        sum(
            message.content.payload_type == 5
            for message in finder.store.list_outbox()[: progress.part_count + 1]
        )
        == progress.part_count
    )
    simulation.assert_promises_kept()


def test_photo_is_small_upright_and_without_metadata():
    photo = reduce_photo(create_photo())
    image = Image.open(BytesIO(photo))
    assert 1000 < len(photo) <= 3000 and image.height > image.width
    assert b"secret" not in photo and not image.getexif() and "exif" not in image.info
