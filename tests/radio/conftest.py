import pytest
from support.busy_district import force_access_method


@pytest.fixture
def forced_schedule(monkeypatch):
    force_access_method(monkeypatch, has_schedule=True)
