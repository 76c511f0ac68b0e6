from contextlib import closing

import pytest

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES
from ridgemesh.daemon.flash import FileFlash


def test_flash_is_zeroed_persistent_and_fixed_in_size(tmp_path):
    path = tmp_path / "flash.bin"
    with closing(FileFlash(path)) as flash:
        flash.write(FLASH_SIZE_BYTES - 3, b"end")
        flash.sync()
        with pytest.raises(ValueError, match="outside"):
            flash.write(FLASH_SIZE_BYTES - 2, b"end")
    with closing(FileFlash(path)) as flash:
        assert flash.read(FLASH_SIZE_BYTES - 5, 5) == b"\0\0end"
    assert path.stat().st_size == FLASH_SIZE_BYTES


def test_unusable_flash_file_raises_storage_error(tmp_path):
    with pytest.raises(StorageError, match="cannot open"):
        FileFlash(tmp_path)
