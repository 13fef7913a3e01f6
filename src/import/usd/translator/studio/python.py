"""Whose Python this is. It is imported before USD is."""

import importlib.util
import os
import sys

CHOICE = os.environ.get("FERRY_USD_PYTHON", "")
OLDEST_PYTHON = (3, 11)


def prepare() -> None:
    """Ends the process if a studio's Python will not do."""
    if not CHOICE:
        # A host's plug-ins were built for another USD, and break the wheel's.
        os.environ.pop("PXR_PLUGINPATH_NAME", None)
        return
    if sys.version_info < OLDEST_PYTHON:
        sys.exit(f"FERRY_USD_PYTHON is {CHOICE}, which is older than Python {OLDEST_PYTHON[0]}.{OLDEST_PYTHON[1]}")
    for module in ("pxr", "numpy"):
        if not importlib.util.find_spec(module):
            sys.exit(f"FERRY_USD_PYTHON is {CHOICE}, which has no module {module}")
