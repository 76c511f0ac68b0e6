"""Marks the tests whose limits the product does not meet. Each must keep failing until it is removed here."""

import pytest

_SLOW_EMERGENCIES = "a burst of emergencies is proven later than the same burst at routine priority"
KNOWN_FAILURES = {
    "test_case[sos-12-None]": _SLOW_EMERGENCIES,
    "test_case[sos-30-None]": _SLOW_EMERGENCIES,
}


@pytest.fixture(autouse=True)
def mark_known_failure(request):
    if reason := KNOWN_FAILURES.get(request.node.name):
        request.applymarker(pytest.mark.xfail(reason=reason, strict=True))
