"""Turns cameras, render settings and lights into a shot, in the JSON of docs/shots.md."""
