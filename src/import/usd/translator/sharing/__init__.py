"""Sharing the walk over a stage among processes. See journal/reading-usd-faster.md."""
