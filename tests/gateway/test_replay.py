from ridgemesh.backbone.member_packet import Stamp
from ridgemesh.core.arena import Arena
from ridgemesh.gateway.filter import Verdict
from ridgemesh.gateway.replay import ReplayWindows


def test_challenged_packet_is_admitted_once_after_many_others_have_overtaken_it():
    windows = ReplayWindows(Arena(1000))
    steps = [
        (1, False, Verdict.CHALLENGED),
        (2, False, Verdict.CHALLENGED),
        (1, True, Verdict.ADMITTED),
        (500, False, Verdict.ADMITTED),
        (2, False, Verdict.REPLAYED),
        (2, True, Verdict.ADMITTED),
        (2, True, Verdict.REPLAYED),
        (1, True, Verdict.REPLAYED),
    ]
    for counter, has_fresh_nonce, expected in steps:
        assert windows.check_stamp(Stamp(7, 9, counter, 0, b""), has_fresh_nonce, lambda: True, 0) is expected


def test_reordered_answers_are_each_admitted_once():
    windows = ReplayWindows(Arena(1000))
    counters = [1, *(counter for first in range(17, 1, -1) for counter in range(first, 18))]
    admitted = [
        counter
        for counter in counters
        if windows.check_stamp(Stamp(7, 9, counter, 0, b""), True, lambda: True, 0) is Verdict.ADMITTED
    ]
    assert len(admitted) == len(set(admitted)) == 17
