"""Offers a real network twice its capacity."""
