"""The token that can read only the metrics."""

import hmac


def derive_metrics_token(api_token: str) -> str:
    """Return a token that does not reveal `api_token`, and that changes whenever it does."""
    return hmac.digest(api_token.encode(), b"ridgemesh metrics token 1", "sha256").hex()
