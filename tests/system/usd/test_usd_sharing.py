"""The walk over a stage is shared among processes, and gives what one process would."""

import os
import pathlib

from local_farm import wait_until
from usd_stages import BINDS, UsdTest, at, bound, material, prim, shader, square

TEXTURED = material("paint", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=[shader("map", "UsdUVTexture", "asset file = @./map.png@")])
SHAPES = 'variantSet "shape" = {\n"round" {\ndef Sphere "ball" {}\n}\n"flat" {\n}\n}'


def on_one_core():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])


def children_of(process):
    return [int(child) for path in pathlib.Path(f"/proc/{process}/task").glob("*/children") for child in path.read_text().split()]


def is_running(process):
    try:
        return pathlib.Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Sharing(UsdTest):
    def street(self, *last):
        """Of enough payloads for several stretches. Three folders have images of one name, and all share a lamp."""
        self.layer("lamp.usda", prim("Xform", "lamp", prim("SphereLight", "bulb"), square("shade"), prim("NurbsPatch", "trim")))
        self.layer("tree.usda", prim("Xform", "tree", prim("Cone", "crown")))
        for kind in range(3):
            self.image(f"{kind}/map.png", [[(100 * kind, 0, 0)]])
            copies = [prim("Xform", name, metadata=f"instanceable = true\nreferences = @../{name}.usda@</{name}>") for name in ("lamp", "tree")]
            self.layer(f"{kind}/house.usda", prim("Xform", "house", TEXTURED, square("wall", 0, 0, bound("../paint")), *copies, metadata=BINDS))
        houses = [prim("Xform", f"house{i}", at(2 * i, 0), metadata=f"payload = @./{i // 2 % 3}/house.usda@</house>") for i in range(14)]
        self.layer("last.usda", prim("Xform", "last", *last))
        return self.stage(*houses, prim("Xform", "last", metadata="payload = @./last.usda@</last>"))

    def test_the_scene_and_the_warnings_are_those_of_one_process(self):
        stage = self.street(prim("Xform", "toy", SHAPES, metadata='variantSets = "shape"'), square("ghost", 0, 0, "bool primvars:arnold:matte = 1"))
        arguments = "info", stage, "--json", "--allow", "nurbs", "--variant", "shape=round"
        shared, alone = self.ferry(*arguments), self.ferry(*arguments, preexec_fn=on_one_core)
        self.assertEqual((shared.stdout, shared.stderr), (alone.stdout, alone.stderr))
        self.assertIn("/house0/lamp/trim", shared.stderr)

    def test_a_material_that_is_borrowed_from_an_instance_is_refused_whoever_has_read_the_instance(self):
        self.layer("chair.usda", prim("Xform", "chair", material("toon", "arnold:toon"), square("seat", 0, 0, bound("../toon"))))
        chair = prim("Xform", "chair", metadata="instanceable = true\nreferences = @./chair.usda@</chair>")
        self.layer("room.usda", prim("Xform", "room", chair, square("stool", 1, 0, bound("../chair/toon"))))
        stage = self.stage(*(prim("Xform", f"room{i}", at(2 * i, 0), metadata="payload = @./room.usda@</room>") for i in range(12)))
        arguments = "info", stage, "--json", "--allow", "all"
        shared, alone = self.ferry(*arguments), self.ferry(*arguments, preexec_fn=on_one_core)
        self.assertEqual((shared.stdout, shared.stderr), (alone.stdout, alone.stderr))

    def test_an_error_in_a_late_stretch_names_its_prim(self):
        stage = self.street(square("torn").replace("[0, 1, 2, 3]", "[0, 1, 2, 9]"))
        self.assert_fails(("info", stage, "--allow", "nurbs"), "/last/torn", "index 9")

    def test_no_translator_outlives_a_killed_ferry(self):
        os.mkfifo(self.folder / "endless.usda")
        houses = [prim("Xform", f"house{i}", metadata="payload = @./endless.usda@</house>") for i in range(8)]
        ferry = self.start("info", self.stage(*houses))

        def translators():
            return [process for child in children_of(ferry.pid) for assistant in children_of(child) for process in (child, assistant)]

        wait_until(translators, "the translator has assistants")
        processes = translators()
        ferry.kill()
        wait_until(lambda: not any(map(is_running, processes)), "the translators have ended")
