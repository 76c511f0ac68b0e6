"""The settings that a remote command may change, and the files of their trial."""

import tomllib
from pathlib import Path

from ridgemesh.core.errors import InputError, RestartRequiredError
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.config_file import change_config, format_config, parse_config
from ridgemesh.node.files import convert_storage_errors, read_text_file, sync_directory, write_private_file
from ridgemesh.node.modem_limits import find_bandwidth_error
from ridgemesh.node.modem_settings import SAFE_POWER_DBM, parse_modem_settings

_REMOTE_TABLES = {"radio", "backbone"}


def _get_trial_path(config_path: Path) -> Path:
    return config_path.with_suffix(".trial.toml")


def _check_modem_change(old: NodeConfig, new: NodeConfig) -> None:
    """A trial cannot undo damage to an amplifier, so the power limit can be changed only on site."""
    assert old.modem is not None and new.modem is not None
    before, after = parse_modem_settings(*old.modem), parse_modem_settings(*new.modem)
    if (old.modem.scheme, before.device, before.wiring, before.power_max_dbm) != (
        new.modem.scheme,
        after.device,
        after.wiring,
        after.power_max_dbm,
    ):
        raise InputError("radio.modem: the device, its pins and power_max_dbm can only be changed on site")
    if before.lora and after.lora and after.lora != before.lora:
        power_max_dbm = max(before.lora.power_dbm, after.power_max_dbm or SAFE_POWER_DBM)
        if after.lora.power_dbm > power_max_dbm:
            raise InputError(f"radio.modem: power_dbm={after.lora.power_dbm} exceeds {power_max_dbm}")
        if error := find_bandwidth_error(after.lora):
            raise InputError(f"radio.modem: {error}")


def take_trial_config(config_path: Path) -> NodeConfig | None:
    """Return the trial settings and delete their file, so that any later start uses `config_path`."""
    path = _get_trial_path(config_path)
    if not path.exists():
        return None
    text = read_text_file(path)
    with convert_storage_errors(f"remove {path}"):
        path.unlink()
        sync_directory(path.parent)
    return parse_config(text)


class SettingsControl:
    """The `HostControl` of a daemon that runs with `config`."""

    def __init__(self, config_path: Path, config: NodeConfig, is_on_trial: bool) -> None:
        self.is_on_trial = is_on_trial
        self._config_path = config_path
        self._config = config

    def has_settings(self, settings: str) -> bool:
        return self._change_config(settings) == self._config

    def prepare_trial(self, settings: str) -> None:
        self._write_config(_get_trial_path(self._config_path), self._change_config(settings))

    def commit_trial(self) -> None:
        self._write_config(self._config_path, self._config)
        self.is_on_trial = False

    def restart_node(self) -> None:
        raise RestartRequiredError

    def _change_config(self, settings: str) -> NodeConfig:
        config = change_config(self._config, settings)
        if tables := tomllib.loads(settings).keys() - _REMOTE_TABLES:
            raise InputError(f"{min(tables)!r} can only be changed on site")
        _check_modem_change(self._config, config)
        return config

    def _write_config(self, path: Path, config: NodeConfig) -> None:
        with convert_storage_errors(f"write {path.name}"):
            write_private_file(path, format_config(config).encode())
