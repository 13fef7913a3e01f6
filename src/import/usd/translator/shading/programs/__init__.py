"""Compiles the values of a network to the steps that Ferry runs (src/shading/network/program.h)."""
