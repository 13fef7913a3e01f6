"""No two passes write one file, however their names are spelt."""

from sequences import SequenceTest
from usd_stages import UsdTest, prim, square

BOTH = ("--pass", "fg", "--pass", "bg", "--resolution", "16x8", "--spp", 1, "--frames", "1,11")


class Products(UsdTest, SequenceTest):
    def with_products(self, *names):
        def render_pass(name, file):
            product = prim("RenderProduct", "file", f'token productName = "{file}"')
            settings = prim("RenderSettings", "own", f"rel products = </{name}/own/file>", product)
            return prim("RenderPass", name, f"rel renderSource = </{name}/own>", settings)

        return self.stage(prim("DistantLight", "sun"), square("card"), *map(render_pass, ("fg", "bg"), names))

    def test_passes_that_would_write_one_file_are_refused_before_any_frame(self):
        self.start_writing_farm(1)
        (self.folder / "out").mkdir()
        (self.folder / "link").symlink_to("out")
        here = [("render",), ("submit", "-o", "<product>")]
        for first, second, commands in (
            ("out/a.####.exr", "out/a.$F4.exr", [*here, ("submit", "--write", "<product>")]),
            ("out/a.#.exr", "out/./a.1%d.exr", [*here, ("submit", "--write", "<product>")]),
            ("out/a.#.exr", "link/a.#.exr", here),
        ):
            stage = self.with_products(first, second)
            for command in commands:
                with self.subTest(second, command=command):
                    said = self.ferry(command[0], stage, *BOTH, *command[1:], expect=2).stderr
                    self.assertIn("several passes would be written here", said)
        self.assertEqual((self.status()["jobs"], self.written(), list((self.folder / "out").iterdir())), ([], [], []))

        self.ferry("render", self.with_products("out/a.#.exr", "link/a.2#.exr"), *BOTH)
        self.assertEqual(len(list((self.folder / "out").iterdir())), 4)
