"""pip installs the Python client, from a wheel and from a git URL."""

import shutil
import sys

from harness import ROOT, FerryTest

OFFLINE = ("--no-index", "--no-build-isolation", "--no-cache-dir")


class Pip(FerryTest):
    processors = 1

    def setUp(self):
        super().setUp()
        shutil.copytree(ROOT / "python", self.folder / "clone/python")

    def pip(self, *arguments):
        self.ferry("-m", "pip", *arguments, *OFFLINE, program=sys.executable)

    def assert_installs(self, source):
        self.pip("install", "--target", "site", source)
        script = "import ferry, importlib.metadata as m; print(ferry.Farm.__name__, m.version('ferry-client'))"
        said = self.ferry("-c", script, program=sys.executable, env={"PYTHONPATH": "site"}).stdout.split()
        self.assertEqual(said[0], "Farm")
        self.assertIn(said[1], self.ferry("--version").stdout.replace(",", " ").split())

    def test_from_a_wheel(self):
        self.pip("wheel", "./clone/python")
        (wheel,) = self.folder.glob("ferry_client-*-py3-none-any.whl")
        self.assert_installs(wheel)

    def test_from_a_git_url(self):
        author = ("-c", "user.name=Test", "-c", "user.email=test@localhost")
        for command in ("init",), ("add", "."), (*author, "commit", "--message", "The client"):
            self.ferry("-C", "clone", *command, program="git")
        self.assert_installs(f"git+{(self.folder / 'clone').as_uri()}#subdirectory=python")
