import pytest


@pytest.fixture(autouse=True)
def enable_stream_log(monkeypatch):
    monkeypatch.setenv("RIDGEMESH_STREAM_LOG", "1")
