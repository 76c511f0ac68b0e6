"""Times and users' text as the map formats require them."""

import re
import time

_INVALID_XML_CHARACTERS = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")


def format_utc(unix_time_s: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_time_s))


def replace_invalid_characters(text: str) -> str:
    """Replace the characters that XML 1.0 cannot represent, even by escaping."""
    return _INVALID_XML_CHARACTERS.sub("\ufffd", text)
