"""A scenario on uplinks that the kernel shapes."""
