import numpy
import OpenImageIO

from harness import FerryTest, write_exr


class Diff(FerryTest):
    processors = 1

    def setUp(self):
        super().setUp()
        random = numpy.random.default_rng(1)
        self.channels = {name: random.random((20, 30), numpy.float32) for name in ("R", "depth")}
        self.channels["R"][0, :2] = 0, numpy.nan
        self.save("a.exr")

    def save(self, name, origin=(4, 2), frame=(64, 32)):
        write_exr(self.folder / name, self.channels, origin, frame)

    def differences(self, **layout):
        self.save("b.exr", **layout)
        return self.ferry("diff", "a.exr", "b.exr", expect=1).stdout

    def test_equal_images_are_equal_even_with_a_nan(self):
        self.save("b.exr")
        self.assertIn("Equal", self.ferry("diff", "a.exr", "b.exr").stdout)

    def test_a_file_that_would_be_read_in_part_or_rounded_is_refused(self):
        def save_parts(name, kind, count):
            specs = [OpenImageIO.ImageSpec(8, 8, 1, kind.replace("32", "")) for _ in range(count)]
            for number, spec in enumerate(specs):
                spec.attribute("name", f"part{number}")
                spec.x = number
            path = str(self.folder / name)
            file = OpenImageIO.ImageOutput.create(path)
            file.open(path, specs)
            for number, spec in enumerate(specs):
                self.assertTrue(number == 0 or file.open(path, spec, "AppendSubimage"))
                file.write_image(numpy.ones((8, 8, 1), kind))
            file.close()
            return ["diff", name, name]

        self.assert_fails(save_parts("parts.exr", "float32", 2), "parts.exr", "different data windows")
        self.assert_fails(save_parts("ids.exr", "uint32", 1), "ids.exr", "integers")

    def test_one_bit_of_the_last_pixel_differs(self):
        self.channels["depth"].view(numpy.uint32)[-1, -1] ^= 1
        self.assertIn("depth: 1 of 600 pixels differ, first at 33,21", self.differences())

    def test_the_sign_of_zero_differs(self):
        self.channels["R"][0, 0] = -0.0
        self.assertIn("first at 4,2 (0 against -0)", self.differences())

    def test_names_the_first_and_the_largest_difference(self):
        self.channels["R"][1, 5] += 1
        self.channels["R"][7, 3] += 9
        self.channels["depth"][7, 3] += 1
        self.channels["depth"][8, 3] += 1
        report = self.differences()
        self.assertRegex(report, r"R: 2 of 600 pixels differ, first at 9,3 .* most at 7,9 ")
        self.assertIn("in all, 3 of 600", report)

    def test_a_channel_on_one_side_only_differs(self):
        self.channels["G"] = self.channels.pop("depth")
        report = self.differences()
        self.assertIn("depth: only in the first", report)
        self.assertIn("G: only in the second", report)

    def test_windows_and_frames_differ(self):
        self.assertIn("4,2,34,22 against 5,2,35,22", self.differences(origin=(5, 2)))
        self.assertIn("64x32 against 64x33", self.differences(frame=(64, 33)))

    def test_an_unreadable_file_is_bad_input(self):
        whole = (self.folder / "a.exr").read_bytes()
        self.write("text.exr", "not an image")
        self.write("empty.exr", "")
        self.write("no-header.exr", whole[:40])
        self.write("no-end.exr", whole[:-10])
        for name in "missing.exr", "text.exr", "empty.exr", "no-header.exr", "no-end.exr":
            with self.subTest(name):
                self.assert_fails(["diff", "a.exr", name], name)
