"""The history checker reads flat and deep EXR files as another reader does."""

import hashlib
import sys

import numpy

from deep_images import DeepImage
from harness import ROOT, FerryTest, read_exr

sys.path.append(str(ROOT / "tools/history"))
from deep_digests import digest_deep_image
from tile_digests import digest_image


class TileDigests(FerryTest):
    def test_they_agree_with_another_reader(self):
        self.ferry("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "scene")
        shot = ["--resolution", "100x60", "--spp", 3, "--crop", "5,7,75,47", "--threads", 2]
        self.ferry("render", "scene", *shot, "-o", "a.exr")
        data, other = (self.folder / "a.exr").read_bytes(), read_exr(self.folder / "a.exr")
        ours = digest_image(data)
        self.assertEqual(tuple(ours["window"]), other.window)
        planes = numpy.stack([other[name] for name in ours["channels"]])
        tiles = [planes[:, y : y + 32, x : x + 32] for y in (0, 32) for x in (0, 32, 64)]
        digests = [hashlib.sha256(tile.tobytes()).hexdigest()[:16] for tile in tiles]
        self.assertEqual(ours["tiles"], [[3, digest] for digest in digests])
        for length in (0, 100, len(data) // 2, len(data) - 1):
            self.assertIn("error", digest_image(data[:length]))


class DeepDigests(FerryTest):
    def test_they_agree_with_another_reader(self):
        self.ferry("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "scene")
        shot = ["--resolution", "100x60", "--spp", 5, "--crop", "5,7,75,47", "--aovs", "deep", "--threads", 2]
        self.ferry("render", "scene", *shot, "-o", "a.exr")
        data, other = (self.folder / "a.deep.exr").read_bytes(), DeepImage(self.folder / "a.deep.exr")
        self.assertGreater(other.counts.max(), 1)

        def digest(top, left):
            bits, counts = b"", other.counts[top : top + 32, left : left + 32]
            for (y, x), count in numpy.ndenumerate(counts):
                samples = [channel[top + y, left + x, :count] for channel in (other.alpha, other.front, other.back)]
                bits += numpy.int32(12 * count).tobytes() + numpy.float32(samples).tobytes()
            return hashlib.sha256(bits).hexdigest()[:16] if counts.any() else ""

        self.assertEqual(digest_deep_image(data)["tiles"], [digest(y, x) for y in (0, 32) for x in (0, 32, 64)])
        for length in (0, 100, len(data) // 2, len(data) - 1):
            self.assertIn("error", digest_deep_image(data[:length]))
