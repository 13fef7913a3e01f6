"""Turns shading networks into Ferry's material."""
