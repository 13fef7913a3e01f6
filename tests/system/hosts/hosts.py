"""What the tests of hosts share: conda-forge's USD, and the plug-ins that `./run hydra` builds against it."""

import os
import unittest.mock

from harness import ROOT, WHEELS

USD = WHEELS / "openusd"
BUILT = ROOT / "build-hydra"


def require_built(test):
    if not (USD / "installed").exists() or not (BUILT / "studio_plugin/libstudio.so").exists():
        test.skipTest(f"{USD} or {BUILT} is absent; `./run hydra` makes both")


def set_variables(test, **variables):
    """Until the test ends."""
    test.enterContext(unittest.mock.patch.dict(os.environ, {name: str(value) for name, value in variables.items()}))
