"""Measures what grows with a network's age, on real nodes with made-up histories."""
