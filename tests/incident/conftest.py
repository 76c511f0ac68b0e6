from support.member_fixtures import network, recipient, sender  # noqa: F401
