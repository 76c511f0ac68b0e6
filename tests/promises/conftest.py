"""Marks the tests whose limits the product does not meet. Each must keep failing until it is removed here."""

import pytest

KNOWN_FAILURES = {}


@pytest.fixture(autouse=True)
def mark_known_failure(request):
    if reason := KNOWN_FAILURES.get(request.node.name) or KNOWN_FAILURES.get(request.node.originalname):
        request.applymarker(pytest.mark.xfail(reason=reason, strict=True))
