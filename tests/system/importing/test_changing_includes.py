"""A pbrt scene is of one version of its text files, or is refused."""

import fcntl
import signal

from harness import FerryTest
from local_farm import wait_until


class Includes(FerryTest):
    def bake_while(self, change):
        """A lease on the second of three includes has the reading wait there for the change."""
        for version in (1, 2):
            for part in ("trunk", "crown"):
                self.write(f"v{version}/{part}.pbrt", f'Shape "disk" "float radius" {version}')
        self.write("set.pbrt", 'WorldBegin Include "v1/trunk.pbrt" Include "middle.pbrt" Include "v1/crown.pbrt"')
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open(self.write("middle.pbrt", "Translate 0 0 1")) as middle:
            fcntl.fcntl(middle, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            reader = self.start("bake", "set.pbrt", "-o", "baked")
            wait_until(lambda: fcntl.fcntl(middle, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the reader")
            change()
        return reader.communicate()[1], reader.returncode

    def test_a_folder_that_is_swapped_between_two_is_an_error(self):
        def publish():
            (self.folder / "v1").rename(self.folder / "v0")
            (self.folder / "v2").rename(self.folder / "v1")

        said, code = self.bake_while(publish)
        self.assertIn("v1/trunk.pbrt: changed while it was being read", said)
        self.assertEqual(code, 2)

    def test_a_file_beside_them_may_change(self):
        said, code = self.bake_while(lambda: self.write("v1/notes.txt", "approved"))
        self.assertEqual(code, 0, said)
