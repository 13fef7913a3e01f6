"""A job whose shot and sky have lost both their copies."""

import numpy as np
from farm import FarmTest
from harness import write_exr
from made_scenes import Gltf, MadeSceneTest, ball, lambert


class LostShot(FarmTest, MadeSceneTest):
    def blob_files(self):
        return set(self.farm.folder.glob("**/blobs/*"))

    def test_one_repeated_submit_brings_back_both(self):
        farm = self.start_farm(2)
        self.ferry("bake", Gltf().add(ball(8), lambert(0.5)).write(self.folder), "-o", "baked")
        self.ferry("push", "baked")
        of_the_scene = self.blob_files()
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", np.ones((8, 16), np.float32)))
        shot = self.write_shot(lights=[{"type": "environment", "image": "sky.exr"}])
        frame = ("baked", "--shot", shot, "--resolution", "8x8")
        order = (*frame, "--spp", 1, "--request-key", "first")
        first = self.detach(*order)
        self.ferry("wait", first, "-o", "first.exr")

        farm.down()
        lost = self.blob_files() - of_the_scene
        self.assertEqual(len(lost), 4)
        for file in lost:
            file.unlink()
        farm.up()
        job = int(self.ferry("refine", first, "--spp", 4, "--detach").stdout)
        # The leader need not have noticed yet that the new job is stuck.
        self.assertEqual(self.detach(*order), first)
        self.assertEqual(len(self.blob_files() - of_the_scene), 4)
        self.ferry("wait", job, "-o", "refined.exr")
        self.assert_same_image("refined.exr", self.reference(*frame, "--spp", 4))
