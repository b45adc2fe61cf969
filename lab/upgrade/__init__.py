"""Kills a busy network of an earlier release, and has today's build carry it on."""
