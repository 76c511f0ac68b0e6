import gc

from ridgemesh.daemon.alert_log import AlertLog


def test_alert_is_logged_once_until_it_has_ended_and_its_text_is_not_retained(caplog):
    alert_log = AlertLog()
    for texts in {"fork"}, {"fork", "clone"}, {"clone"}, {"fork", "clone"}:
        alert_log.log_alerts(texts)
    assert caplog.messages == ["fork", "clone", "fork"]
    assert not any(isinstance(value, str) for value in gc.get_referents(*vars(alert_log).values()))
