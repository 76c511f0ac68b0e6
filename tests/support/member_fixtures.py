"""Fixtures for tests on a `MemberNetwork`. A test module may define its own `network`."""

import pytest
from support.messaging import MemberNetwork


@pytest.fixture
def network():
    return MemberNetwork(member_count=4, revoked_indexes=[3])


@pytest.fixture
def sender(network):
    return network.endpoints[0]


@pytest.fixture
def recipient(network):
    return network.endpoints[1]
