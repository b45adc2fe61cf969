"""Acts as a client of a running network. Needs only the standard library and `cryptography`."""
