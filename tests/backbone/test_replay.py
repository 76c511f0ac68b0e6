from ridgemesh.backbone.member_codec import Stamp
from ridgemesh.backbone.replay import Rejection, advance_window


class Receiver:
    window = None

    def check_counter(self, counter, has_fresh_nonce):
        """Return the rejection, or None if the counter is admitted."""
        result = advance_window(self.window, Stamp(7, 9, counter, 0), has_fresh_nonce, 0)
        if isinstance(result, Rejection):
            return result
        self.window = result
        return None


def test_challenged_packet_is_admitted_once_after_many_others_have_overtaken_it():
    receiver = Receiver()
    steps = [
        (1, False, Rejection.CHALLENGED),
        (2, False, Rejection.CHALLENGED),
        (1, True, None),
        (500, False, None),
        (2, False, Rejection.REPLAYED),
        (2, True, None),
        (2, True, Rejection.REPLAYED),
        (1, True, Rejection.REPLAYED),
    ]
    for counter, has_fresh_nonce, expected in steps:
        assert receiver.check_counter(counter, has_fresh_nonce) is expected


def test_reordered_answers_are_each_admitted_once():
    receiver = Receiver()
    counters = [1, *(counter for first in range(17, 1, -1) for counter in range(first, 18))]
    admitted = [counter for counter in counters if receiver.check_counter(counter, True) is None]
    assert len(admitted) == len(set(admitted)) == 17
