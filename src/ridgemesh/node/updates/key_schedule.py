"""The ages of recently published district keys, which decide what a node sends with and accepts.

No node has a trusted clock, so each age is a lower bound. Two schedules merge by taking the greater age of
each key. A restart, a late publication or a replayed grant can therefore never set a schedule back.
"""

import math
from itertools import pairwise

from ridgemesh.crypto.key_chain import KeyAges

# Counted from the publication of a key. Nodes send with the old key while the new one spreads, and then
# accept the old one for as long again, so that they need not agree on the age.
KEY_SWITCH_AGE_S = 1800
KEY_RETIREMENT_AGE_S = 2 * KEY_SWITCH_AGE_S

_EPOCH_COUNT_MAX = 9  # A grant with their ages fits the smallest MTU.


class KeySchedule:
    """Holds the newest epoch whose predecessors are retired, and each epoch that was published since."""

    def __init__(self, base_epoch: int) -> None:
        self._published_s = {base_epoch: -math.inf}

    def find_epoch(self, age_s: float, now_s: float) -> int:
        """Return the newest epoch that has reached `age_s`, which is at most `KEY_RETIREMENT_AGE_S`."""
        return max(epoch for epoch, time_s in self._published_s.items() if time_s + age_s <= now_s)

    def get_newest_age_s(self, now_s: float) -> float:
        return now_s - self._published_s[max(self._published_s)]

    def list_ages(self, now_s: float) -> KeyAges:
        return tuple(
            (epoch, int(min(max(now_s - time_s, 0), KEY_RETIREMENT_AGE_S)))
            for epoch, time_s in sorted(self._published_s.items())
        )

    def find_next_change_s(self, now_s: float) -> float:
        ages_s = KEY_SWITCH_AGE_S, KEY_RETIREMENT_AGE_S
        times_s = (time_s + age_s for time_s in self._published_s.values() for age_s in ages_s)
        return min((time_s for time_s in times_s if time_s > now_s), default=math.inf)

    def merge_ages(self, ages: KeyAges, now_s: float) -> None:
        for epoch, age_s in ages:
            self._published_s[epoch] = min(self._published_s.get(epoch, math.inf), now_s - age_s)
            if age_s >= KEY_RETIREMENT_AGE_S:
                self._published_s[epoch] = -math.inf
        self.remove_retired_epochs(now_s)
        while len(self._published_s) > _EPOCH_COUNT_MAX:
            self._skip_epoch(now_s)

    def remove_retired_epochs(self, now_s: float) -> None:
        base_epoch = self.find_epoch(KEY_RETIREMENT_AGE_S, now_s)
        later = {epoch: time_s for epoch, time_s in self._published_s.items() if epoch > base_epoch}
        self._published_s = {base_epoch: -math.inf} | later

    def _skip_epoch(self, now_s: float) -> None:
        """Remove an epoch that is not in use. Its successor takes its age, so no key lasts longer."""
        times_s, pairs = self._published_s, list(pairwise(sorted(self._published_s)))
        epoch, successor = pairs[0]
        if epoch == self.find_epoch(KEY_SWITCH_AGE_S, now_s):
            epoch, successor = min(pairs[1:], key=lambda pair: times_s[pair[1]] - times_s[pair[0]])
        times_s[successor] = min(times_s[successor], times_s.pop(epoch))
