"""The nodes that MaterialX defines by code, and not by a graph. Each module has a table like that of ../nodes.py."""
