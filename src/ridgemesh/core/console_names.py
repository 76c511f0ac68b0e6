"""The only host names for which console certificates are valid, and the path that serves their root."""

CONSOLE_DOMAIN = "ridgemesh.internal"  # The top-level domain is reserved for private networks.
HOTSPOT_HOST = "10.42.0.1"  # NetworkManager's default address on a Wi-Fi hotspot.
ROOT_CERTIFICATE_PATH = "/district.crt"


def get_console_host(address: bytes) -> str:
    return f"{address.hex()[:8]}.{CONSOLE_DOMAIN}"
