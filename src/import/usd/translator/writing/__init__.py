"""Writes a shot back as a layer over its stage. See journal/shots-as-layers.md."""
