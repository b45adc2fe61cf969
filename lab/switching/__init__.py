"""Upgrades running nodes one at a time, under load, and lets them switch together."""
