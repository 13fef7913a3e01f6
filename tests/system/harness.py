"""What the black-box tests share: running ferry, temporary folders, images and sample scenes.

To run some by hand:  /usr/bin/python3 tests/system/harness.py test_diff [CLASS[.TEST]]

FERRY names the program (default build/ferry), FERRY_CLANG the same built by clang (default
build-clang/ferry), FERRY_SCENES the sample scenes (default ../shared/scenes), and FERRY_WHEELS the
virtual environments of `./run wheels` (default build/wheels).

CTest runs each class that defines a test as one test, and every SharedFarmTest as system.shared_farm.
At the top of a class, `processors = N` and `timeout = SECONDS` replace the defaults below; CMake reads them
from the text, so they must be plain numbers, and are not inherited.
"""

import contextlib
import dataclasses
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest

import numpy
import OpenImageIO

ROOT = pathlib.Path(__file__).resolve().parents[2]
FERRY = pathlib.Path(os.environ.get("FERRY", ROOT / "build/ferry")).resolve()
FERRY_CLANG = pathlib.Path(os.environ.get("FERRY_CLANG", ROOT / "build-clang/ferry")).resolve()
SCENES = pathlib.Path(os.environ.get("FERRY_SCENES", ROOT.parent / "shared/scenes")).resolve()
WHEELS = pathlib.Path(os.environ.get("FERRY_WHEELS", ROOT / "build/wheels")).resolve()
SKIPPED_EXIT_CODE = 77
# Every push of a USD stage that replays memos then bakes the stage afresh, and fails if that gives another scene.
os.environ.setdefault("FERRY_CHECK_MEMOS", "1")


def baking_memory(megabytes):
    """The option for a bake or a push, which counts a sanitizer's own memory as spent."""
    return "--memory", f"{megabytes + (512 if 'FERRY_SANITIZED' in os.environ else 0)}MB"


@dataclasses.dataclass
class Image:
    """An EXR file, as OpenImageIO reads it."""

    channels: dict  # Name to float32 array [row, column], over the data window.
    window: tuple  # x0, y0, x1, y1, ends excluded.
    frame: tuple  # Width and height.
    attributes: dict  # Name to text.

    def __getitem__(self, name):
        return self.channels[name]

    @property
    def rgb(self):
        return numpy.stack([self[name] for name in "RGB"], axis=-1)

    @property
    def luminance(self):
        return self.rgb.astype(numpy.float64) @ (0.2126, 0.7152, 0.0722)


def read_exr(path):
    file = OpenImageIO.ImageInput.open(str(path))
    if file is None:
        raise AssertionError(f"{path}: {OpenImageIO.geterror()}")
    spec = file.spec()
    pixels = file.read_image("float")
    if pixels is None:
        raise AssertionError(f"{path}: {file.geterror()}")
    return Image(
        channels={name: pixels[:, :, i] for i, name in enumerate(spec.channelnames)},
        window=(spec.x, spec.y, spec.x + spec.width, spec.y + spec.height),
        frame=(spec.full_width, spec.full_height),
        attributes={attribute.name: str(attribute.value) for attribute in spec.extra_attribs},
    )


def write_exr(path, channels, origin=(0, 0), frame=None):
    """Writes {name: array [row, column]} as 32-bit floats."""
    pixels = numpy.stack(list(channels.values()), axis=-1).astype(numpy.float32)
    height, width, count = pixels.shape
    spec = OpenImageIO.ImageSpec(width, height, count, "float")
    spec.channelnames = tuple(channels)
    spec.x, spec.y = origin
    spec.full_width, spec.full_height = frame or (width, height)
    file = OpenImageIO.ImageOutput.create(str(path))
    if not (file.open(str(path), spec) and file.write_image(pixels) and file.close()):
        raise AssertionError(f"{path}: {file.geterror()}")
    return path


class FerryTest(unittest.TestCase):
    """Each test has an empty folder of its own, `self.folder`, in which ferry runs."""

    processors = 2
    timeout = 900

    def setUp(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="ferry-test-"))
        self.addCleanup(shutil.rmtree, self.folder)

    def start(self, *arguments, program=FERRY, **options):
        """Starts ferry and returns its Popen. It is killed if it outlives the test."""
        defaults = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "cwd": self.folder}
        process = subprocess.Popen(
            [program, *map(str, arguments)], text=True, errors="replace", **(defaults | options)
        )
        self.addCleanup(process.__exit__, None, None, None)
        self.addCleanup(process.kill)
        return process

    def ferry(self, *arguments, expect=0, **options):
        """Runs ferry, checks its exit code unless `expect` is None, and returns what it said."""
        process = self.start(*arguments, **options)
        stdout, stderr = process.communicate(timeout=self.timeout)
        if expect is not None and process.returncode != expect:
            command = " ".join(map(str, arguments))
            self.fail(f"`ferry {command}` exited with {process.returncode}:\n{stdout}{stderr}")
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def ferry_within(self, seconds, *arguments, expect=(0,), **options):
        """For what may hang: it must exit in that time, or is killed with all that it started."""
        process = self.start(*arguments, start_new_session=True, **options)
        try:
            stderr = process.communicate(timeout=seconds)[1]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            self.fail(f"`ferry {arguments[0]}` had not ended after {seconds} s:\n{process.communicate()[1]}")
        self.assertIn(process.returncode, expect, stderr)

    def assert_fails(self, arguments, *mentions, expect=2, **options):
        """Ferry ends with one error that mentions all these, and leaves no new file behind."""
        before = self.files()
        stderr = self.ferry(*arguments, expect=expect, **options).stderr
        self.assertRegex(stderr, re.compile("^ferry: ", re.MULTILINE))
        for mention in mentions:
            self.assertIn(str(mention), stderr)
        self.assertEqual(self.files(), before)

    def assert_memory_under(self, peak, cap):
        """A sanitizer's own memory counts toward the peak, so a sanitized build has no cap."""
        self.assertGreater(peak, 0)
        if "FERRY_SANITIZED" not in os.environ:
            self.assertLess(peak, cap)

    @contextlib.contextmanager
    def known_bug(self, name, needs_a_race=False, saying=""):
        """Marks the assertions within as expected to fail, by the open bug journal/bugs/NAME.md.

        The test fails if they hold, unless the bug needs a race. All that is outside must hold as usual.
        So that no other failure passes for the bug, its text must contain `saying`.
        """
        self.assertIn("**Status:** open", (ROOT / f"journal/bugs/{name}.md").read_text())
        try:
            yield
        except AssertionError as failure:
            if saying not in str(failure):
                raise
            print(f"Failed as expected, by the known bug {name}: {failure}", file=sys.stderr)
        else:
            self.assertTrue(needs_a_race, f"The known bug {name} is gone: close it, and take its mark off.")

    def files(self):
        """Everything in the test's folder, hidden or not."""
        return sorted(str(path.relative_to(self.folder)) for path in self.folder.rglob("*"))

    def write(self, name, content):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def sample_scene(self, name):
        """The path of a file among the sample scenes; without it the test is skipped."""
        if not (SCENES / name).exists():
            self.skipTest(f"{SCENES / name} is absent")
        return SCENES / name

    def wheel_python(self, group):
        """The Python that has a group of wheels.txt; without it the test is skipped."""
        if not (WHEELS / group / "installed").exists():
            self.skipTest(f"{WHEELS / group} is absent; `./run wheels {group}` installs it")
        return WHEELS / group / "bin/python"

    def clang_program(self):
        """For `program=`; without it the test is skipped."""
        if not FERRY_CLANG.exists():
            self.skipTest(f"{FERRY_CLANG} is absent; `./run test` builds it")
        return FERRY_CLANG


def main(script, *classes):
    """A run that passed with any test skipped counts as skipped."""
    sys.path += sorted({str(test.parent) for test in ROOT.glob("tests/system/*/test_*.py")})
    module = pathlib.Path(script).stem
    names = [name if name.startswith("test_") else f"{module}.{name}" for name in classes] or [module]
    result = unittest.main(None, argv=[script, *names], exit=False, verbosity=2).result
    if not result.wasSuccessful() or not (result.testsRun or result.skipped):
        return 1
    return SKIPPED_EXIT_CODE if result.skipped else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
