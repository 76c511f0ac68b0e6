from ridgemesh.testbed.cluster.observer import EventMerger

MESSAGE = {"row_id": 1, "message_id": "aa"}
SHOWN = {"kind": "shown", "message": MESSAGE}


def test_event_that_is_listed_and_streamed_is_recorded_once():
    recorded = []
    merger = EventMerger(recorded.append)
    delivered = {"kind": "delivered", "message": MESSAGE | {"status": "delivered"}}
    merger.merge_listing([MESSAGE], [MESSAGE | {"status": "pending"}])
    merger.merge_streamed_event(SHOWN)
    merger.merge_streamed_event(delivered)
    merger.merge_listing([MESSAGE], [delivered["message"]])
    assert recorded == [SHOWN, delivered]


def test_duplicates_made_by_the_node_reach_the_recorder():
    recorded = []
    merger = EventMerger(recorded.append)
    merger.merge_streamed_event(SHOWN)
    merger.merge_streamed_event(SHOWN)
    merger.merge_listing([MESSAGE, MESSAGE | {"row_id": 2}], [])
    assert [event["message"]["row_id"] for event in recorded] == [1, 1, 2]
