"""Faults that once broke a promise, each on a few `lattice node` processes (docs/testing.md)."""
