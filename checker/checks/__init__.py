"""Judges a record. Nothing here touches the network."""
