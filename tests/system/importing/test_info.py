import json

from harness import FerryTest

# A pair of triangles, a prototype of one placed three times, and one more; all 500 km out.
SCENE = """
LookAt 500000 0 9  500000 0 0  0 1 0
Camera "perspective"
Film "rgb" "integer xresolution" 40 "integer yresolution" 30
Sampler "zsobol" "integer pixelsamples" 7
WorldBegin
LightSource "point"
ObjectBegin "leaf"
  Shape "trianglemesh" "point3 P" [0 0 0  1 0 0  0 1 0] "integer indices" [0 1 2]
ObjectEnd
Translate 500000 0 0
Shape "trianglemesh" "point3 P" [-2 -3 0  2 -3 0  2 3 0  -2 3 0] "integer indices" [0 1 2  0 2 3]
Translate 0 0 1  ObjectInstance "leaf"
Translate 0 0 1  ObjectInstance "leaf"
Translate 0 0 1  ObjectInstance "leaf"
Translate 0 0 1
Shape "trianglemesh" "point3 P" [0 0 0  1 0 0  0 1 0] "integer indices" [0 1 2]
"""


class Info(FerryTest):
    processors = 1

    def bake(self, source=SCENE):
        self.write("yard.pbrt", source)
        self.ferry("bake", "yard.pbrt", "-o", "yard")
        return json.loads(self.ferry("info", "yard", "--json").stdout)

    def blobs(self):
        return sorted(self.folder.glob("yard/blobs/*/*"))

    def test_figures_are_those_of_the_source_and_the_folder(self):
        info = self.bake()
        expected = {"triangles": 4, "instances": 3, "instanced_triangles": 3, "textures": 0}
        self.assertEqual({key: info[key] for key in expected}, expected)
        self.assertEqual(info["total_bytes"], sum(blob.stat().st_size for blob in self.blobs()))
        self.assertEqual(info["bytes_per_triangle"], info["geometry_bytes"] / 4)
        self.assertIn(info["id"], [blob.name for blob in self.blobs()])
        corners = info["bounds"]["min"] + info["bounds"]["max"]
        for found, true in zip(corners, (499998, -3, 0, 500002, 3, 4)):
            self.assertAlmostEqual(found, true, delta=0.01)
        shot = info["shots"][0]
        self.assertEqual([shot[key] for key in ("width", "samples", "lights")], [40, 7, 1])

    def test_the_plain_form_says_the_same(self):
        info = self.bake()
        text = self.ferry("info", "yard").stdout
        for part in info["id"], "4 unique", "40x30, 7 spp":
            self.assertIn(part, text)

    def test_a_source_file_is_described_as_it_would_be_baked(self):
        baked = self.bake()
        self.assertEqual(json.loads(self.ferry("info", "yard.pbrt", "--json").stdout), baked)

    def test_an_empty_scene_has_no_bounds(self):
        info = self.bake("WorldBegin")
        self.assertEqual((info["triangles"], info["bounds"]), (0, None))
        self.assertRegex(self.ferry("info", "yard").stdout, "Bounds +empty")

    def test_verify_names_any_blob_that_is_damaged_or_missing(self):
        self.bake()
        self.assertIn("Verified", self.ferry("info", "yard", "--verify").stdout)
        self.assertGreater(len(self.blobs()), 1)
        for blob in self.blobs():
            sound = blob.read_bytes()
            for damaged in sound[:-1], sound[:-1] + bytes([sound[-1] ^ 1]):
                blob.write_bytes(damaged)
                self.assert_fails(["info", "yard", "--verify"], blob.name)
            blob.unlink()
            self.assert_fails(["info", "yard", "--verify"], blob.name)
            blob.write_bytes(sound)

    def test_what_is_not_a_scene_is_bad_input(self):
        self.assert_fails(["info", "nowhere"], "nowhere")
