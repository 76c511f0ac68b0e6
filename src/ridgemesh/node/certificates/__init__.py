"""Certificate-based membership: the exchange of certificates, and each role's handling of them."""
