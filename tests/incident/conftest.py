from contextlib import ExitStack

import pytest
from support.alerts import AlertRig
from support.member_fixtures import network, recipient, sender  # noqa: F401


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def rig():
    return AlertRig()
