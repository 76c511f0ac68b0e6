import asyncio

from ridgemesh.crypto.roster import MEMBER_COUNT_MAX
from ridgemesh.daemon.api.events import QUEUED_EVENT_COUNT_MAX, EventBroker


def test_slow_subscription_ends_without_a_gap():
    async def collect_events():
        broker = EventBroker()
        with broker.open_subscription() as subscription:
            for index in range(QUEUED_EVENT_COUNT_MAX + 1):
                broker.publish_event(index)
            events = [await subscription.wait_for_event(0)]
            broker.publish_event("after the overflow")
            while not subscription.is_exhausted:
                events.append(await subscription.wait_for_event(0))
        return events

    assert asyncio.run(collect_events()) == list(range(QUEUED_EVENT_COUNT_MAX))


def test_simultaneous_events_of_a_message_to_every_member_end_no_subscription():
    async def collect_events():
        broker = EventBroker()
        with broker.open_subscription() as subscription:
            for index in range(MEMBER_COUNT_MAX):
                broker.publish_event(index)
            return [
                await subscription.wait_for_event(0) for _ in range(MEMBER_COUNT_MAX)
            ], subscription.is_exhausted

    assert asyncio.run(collect_events()) == (list(range(MEMBER_COUNT_MAX)), False)
