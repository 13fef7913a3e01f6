"""Deep EXR files, as OpenImageIO reads them."""

import subprocess

import numpy
import OpenImageIO

from harness import read_exr


class DeepImage:
    """`alpha`, `front` and `back` are [row, column, sample], with zeros after each pixel's `counts`."""

    def __init__(self, path):
        file = OpenImageIO.ImageInput.open(str(path))
        if file is None:
            raise AssertionError(f"{path}: {OpenImageIO.geterror()}")
        self.spec = spec = file.spec()
        assert spec.deep and spec.tile_width == 0 and spec.channelnames == ("A", "Z", "ZBack"), spec.serialize()
        data = file.read_native_deep_image()
        counts = [data.samples(pixel) for pixel in range(spec.width * spec.height)]
        values = numpy.zeros((3, len(counts), max(1, *counts)))
        for pixel, count in enumerate(counts):
            for channel, sample in numpy.ndindex(3, count):
                values[channel, pixel, sample] = data.deep_value(pixel, channel, sample)
        self.counts = numpy.reshape(counts, (spec.height, spec.width))
        self.alpha, self.front, self.back = values.reshape(3, spec.height, spec.width, -1)

    def alpha_before(self, depth=numpy.inf):
        """A thick sample is split as OpenEXR's "Interpreting Deep Pixels" says."""
        share = ((depth - self.front) / numpy.maximum(self.back - self.front, 1e-30)).clip(0, 1)
        return 1 - ((1 - self.alpha) ** share).prod(axis=-1)


def assert_flattens_to_alpha(flat):
    """Has oiiotool flatten the deep file that lies beside that one."""
    flattened = flat.with_name("flattened.exr")
    subprocess.run(["oiiotool", "--threads", "1", flat.with_suffix(".deep.exr"), "--flatten", "--ch", "A", "-d", "float", "-o", flattened], check=True)
    got, expected = read_exr(flattened), read_exr(flat)
    assert (got.window, got.frame) == (expected.window, expected.frame)
    numpy.testing.assert_allclose(got["A"], expected["A"], rtol=0, atol=1e-6)
    flattened.unlink()
