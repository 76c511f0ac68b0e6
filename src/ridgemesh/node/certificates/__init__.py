"""Members by certificate: the statement, the exchanges of certificates, and the roles that use them."""
