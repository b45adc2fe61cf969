"""Switches of release by a staged program, on real processes."""
