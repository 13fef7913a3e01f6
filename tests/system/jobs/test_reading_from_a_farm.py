"""`ferry info` and `ferry render` of a scene that only a farm holds."""

import json
import shutil

from farm import ALL_AOVS, FarmTest

FRAME = ("--resolution", "64x48", "--spp", 2)


class ReadingFromAFarm(FarmTest):
    def info(self, *arguments, **options):
        return json.loads(self.ferry("info", *arguments, "--json", **options).stdout)

    def push_harbor(self):
        """Returns what `info` says of it here."""
        self.start_farm(2)
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "city")
        return self.info("baked", "--verify")

    def test_a_name_or_an_id_gives_what_the_folder_gave(self):
        here = self.push_harbor()
        frame = (*FRAME, *ALL_AOVS)
        self.reference("baked", *frame)
        shutil.rmtree(self.folder / "baked")
        for scene in ("city", here["id"]):
            self.assertEqual(self.info(scene, "--verify"), here | {"name": "city"})
            self.ferry("render", scene, *frame, "--threads", 2, "-o", "a.exr")
            self.assert_same_image("a.exr", "reference.exr")
        self.assertEqual(self.info("city", "--farm", self.farm.file, env={})["id"], here["id"])
        self.assert_fails(("info", "town"), "town", "a scene on the farm")
        self.assert_fails(("render", "town", "-o", "b.exr"), "town", "a scene on the farm")

    def test_one_copy_is_enough_and_none_gives_no_image(self):
        self.push_harbor()
        self.reference("baked", *FRAME)
        first, second = self.farm.processes("worker")
        self.farm.kill(first)
        self.ferry("render", "city", *FRAME, "--threads", 2, "-o", "a.exr")
        self.assert_same_image("a.exr", "reference.exr")
        self.farm.kill(second)
        self.ferry("render", "city", *FRAME, "--patience", 5, "-o", "b.exr", expect=75)
        self.assertNotIn("b.exr", self.files())

    def test_a_path_needs_no_farm(self):
        self.make_harbor(size="10MB")
        gone = ("--farm", "no-such-farm.json")
        self.assertEqual(self.info("baked", *gone), self.info("baked"))
        self.assert_fails(("info", "./town", *gone), "./town: there is no such file")
        self.assert_fails(("info", "town"), "town: there is no such file")
