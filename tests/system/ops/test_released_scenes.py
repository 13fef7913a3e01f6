"""Folders and shot files that released versions wrote open with no source at hand (tests/released/make.py)."""

import json

import numpy

from farm import FarmTest
from harness import ROOT, read_exr

RELEASES = ROOT / "tests/released"
SHOTS = sorted(RELEASES.glob("*/*.*.json"))


def scene_of(shot):
    return shot.with_name(shot.name.partition(".")[0])


def in_blocks(values):
    rows, columns = values.shape
    return values.reshape(rows // 4, 4, columns // 4, 4).mean(axis=(1, 3))


class ReleasedScenes(FarmTest):
    def test_they_hold_every_released_format(self):
        tags = {blob.read_bytes()[:8].decode("latin-1") for blob in RELEASES.glob("289be607/*/blobs/*/*")}
        self.assertLessEqual({f"Ferry{kind}" for kind in ("Ix5", "Ix6", "Rg3", "Rx2", "Mk2", "Mk3", "Im1")}, tags)
        for release in ("d44ac740", "98a71f27", "0452dc73"):
            tags = {blob.read_bytes()[:8].decode("latin-1") for blob in RELEASES.glob(f"{release}/*/blobs/*/*")}
            self.assertLessEqual({f"Ferry{kind}" for kind in ("Ix7", "Rg5", "Mk3", "Im1")}, tags)
        self.assertGreaterEqual(len(SHOTS), 29)

    def test_they_keep_their_ids_and_their_figures(self):
        for scene in {scene_of(shot) for shot in SHOTS}:
            with self.subTest(scene=scene):
                then = json.loads(scene.with_suffix(".info").read_text())
                now = json.loads(self.ferry("info", scene, "--verify", "--json").stdout)
                self.assertEqual({key: now[key] for key in then}, then)

    def test_they_look_as_they_did(self):
        """A later kernel has other noise, so this uses another seed too."""
        for shot in SHOTS:
            options = ("--shot", shot, "--aovs", "albedo", "--spp", 1024, "--seed", 1)
            image = read_exr(self.folder / self.reference(scene_of(shot), *options))
            for name, recorded in read_exr(shot.with_suffix(".exr")).channels.items():
                with self.subTest(shot=shot, channel=name):
                    numpy.testing.assert_allclose(in_blocks(image[name]), in_blocks(recorded), rtol=0.04, atol=0.01)
                    numpy.testing.assert_allclose(image[name].mean(), recorded.mean(), rtol=0.005)

    def test_their_materials_have_a_cryptomatte_and_their_assets_are_refused(self):
        for shot in SHOTS:
            with self.subTest(shot=shot):
                frame = (scene_of(shot), "--shot", shot, "--spp", 2, "--aovs")
                image = read_exr(self.folder / self.reference(*frame, "cryptomatte_material"))
                listed = {0, *(int(one, 16) for one in json.loads(image.attributes["cryptomatte/be359d6/manifest"]).values())}
                self.assertLessEqual(set(numpy.unique(image["CryptoMaterial00.R"].view(numpy.uint32))), listed)
                self.assert_fails(["render", *frame, "cryptomatte_asset", "-o", "x.exr"], "cryptomatte_asset")

    def test_a_farm_takes_them_and_its_workers_share_them(self):
        for replicas in ("off", "on"):
            self.start_farm(3, memory="96MB", replicas=replicas)
            for shot in SHOTS:
                with self.subTest(shot=shot, replicas=replicas):
                    arguments = (scene_of(shot), "--shot", shot, "--aovs", "cryptomatte", "--spp", 32)
                    self.assert_farm_renders(arguments, self.reference(*arguments))
