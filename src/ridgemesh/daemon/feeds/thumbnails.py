"""Downscales a photo to a size that the radio can carry."""

import warnings
from io import BytesIO

from PIL import Image, ImageOps, UnidentifiedImageError

from ridgemesh.core.errors import InputError
from ridgemesh.incident.search.photos import PHOTO_BYTES_MAX

_FORMATS = "JPEG", "PNG", "WEBP"
_SIDES_PX = 400, 320, 256, 208, 160, 128, 96, 64, 32
_QUALITY = 25


def reduce_photo(data: bytes) -> bytes:
    """Return the largest WebP of at most `PHOTO_BYTES_MAX`, upright and without the metadata of `data`."""
    try:
        with warnings.catch_warnings(action="error", category=Image.DecompressionBombWarning):
            original = Image.open(BytesIO(data), formats=_FORMATS)
            original.thumbnail((_SIDES_PX[0], _SIDES_PX[0]))
            pixels = ImageOps.exif_transpose(original).convert("RGB")
    except (
        OSError,
        SyntaxError,
        ValueError,
        Image.DecompressionBombError,
        Image.DecompressionBombWarning,
    ) as error:
        detail = "" if isinstance(error, UnidentifiedImageError) else f": {error!s:.150}"
        raise InputError(f"the file is not a readable JPEG, PNG or WebP photo{detail}") from error
    for side_px in _SIDES_PX:
        image, output = Image.frombytes("RGB", pixels.size, pixels.tobytes()), BytesIO()
        image.thumbnail((side_px, side_px))
        image.save(output, "WEBP", quality=_QUALITY, method=6)
        if output.tell() <= PHOTO_BYTES_MAX:
            break
    return output.getvalue()
