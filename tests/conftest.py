import pytest


@pytest.fixture
def enable_custody(monkeypatch):
    monkeypatch.setenv("RIDGEMESH_CUSTODY", "1")
