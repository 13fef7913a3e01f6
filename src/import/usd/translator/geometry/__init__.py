"""Reads meshes, curves, simple shapes and point instancers."""
