"""Light path expressions, against closed forms."""

import json
import math

import numpy
from numpy.testing import assert_allclose, assert_array_equal

from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, glass, lambert, scale, square, translate
from test_layers import LIGHTS, VIEW, layer, still_life
from test_passes import SKY, pane, plastic
from test_pictures import FROM_ABOVE
from test_production import SMALLEST

ABOVE = FROM_ABOVE | {"spp": 64}
SUN = {"type": "distant", "direction": (0, -1, 0), "irradiance": math.pi}
BY_FIRST_EVENT = ["direct", "indirect", "transmission", "emission"]
LAST_EVENTS = ("'diffuse'", "'sss'", "'specular'", "'coat'", "'sheen'", "'hair'", "'transmission'", "V")
BY_LAST_EVENT = ["none=C[LO]", *(f"""last_{event.strip("'")}=C.*{event}[LO]""" for event in LAST_EVENTS)]


def layers(image, aovs):
    return [layer(image, item.partition("=")[0]) for item in aovs]


class ClosedForms(MadeSceneTest):
    def means(self, scene, expressions, **shot):
        aovs = [f"layer{i}={text}" for i, text in enumerate(expressions)]
        image = self.render(scene, "--aovs", ",".join(aovs), **shot)
        return numpy.array([one.mean((0, 1), dtype=float) for one in layers(image, aovs)])

    def test_in_a_glowing_box_each_bounce_has_a_power_of_the_albedo(self):
        albedo = numpy.array([0.8, 0.5, 0.2])
        box = Gltf().add(cube().inside_out(), lambert(albedo, 1))
        view = {"camera": camera((0, 0, 0), (0, 0, 1)), "resolution": (32, 32), "spp": 32}
        found = self.means(box, ["CO", "CDO", "C<RD>{2}O", "CD{3,4}O", "C.*L", "C.*[^D].*O"], **view)
        assert_allclose(found, [albedo**0, albedo, albedo**2, albedo**3 + albedo**4, 0 * albedo, 0 * albedo], rtol=0.02)

    def test_lobes_are_told_apart_at_the_second_surface_too(self):
        """What a coloured half-metal reflects is linear in each half, and the halves differ in every channel."""
        box = Gltf().add(cube().inside_out(), lambert(1, 1) | {"name": "wall"})
        matte, shiny = numpy.array([0.9, 0.5, 0.1]), numpy.array([1, 1, 1])
        wall = {"name": "wall", "metalness": 0.5, "roughness": 0.3, "separate_colors": True, "base_color": matte, "metal_color": shiny}
        view = {"camera": camera((0, 0, 0), (0, 0, 1)), "resolution": (32, 32), "spp": 128, "bounces": 2}
        found = self.means(box, ["CDDO", "CDGO", "CGDO", "CGGO"], **view, materials=[wall])
        assert_allclose(found, [a * b / 4 for a in (matte, shiny) for b in (matte, shiny)], rtol=0.03)

    def test_a_slab_of_glass_has_fresnels_series(self):
        slab = Gltf().add(cube(), glass(), scale(9, 0.5, 9))
        found = self.means(slab, ["C<RS>L", "C<TS><TS>L", "CTRTL", "C.*[DG].*"], **ABOVE, lights=[SKY])
        assert_allclose(found[:, 0], [0.04, 0.96**2, 0.96**2 * 0.04, 0], rtol=0.05)

    def test_a_coat_has_its_own_four_percent(self):
        floor = Gltf().add(square(), lambert(0.5) | {"name": "floor"}, scale(2))
        for roughness in (0, 0.2):
            coated = {"name": "floor", "metalness": 1, "roughness": 0.3, "coat_weight": 1, "coat_ior": 1.5, "coat_roughness": roughness}
            found = self.means(floor, ["C<R.'coat'>L", "C<R.[^'coat']>L"], **ABOVE, lights=[SKY], materials=[coated])
            assert_allclose(found[0], 0.04, rtol=0.05)
            self.assertGreater(found[1].min(), 0.3)

    def test_the_sun_through_a_window_is_direct_but_the_view_through_one_is_transmitted(self):
        for height, lit in ((4, 0), (2, 1)):
            scene = Gltf().add(square(), lambert(0.5), scale(2)).add(square(), pane(), translate(0, height, 0) @ scale(2))
            found = self.means(scene, ["CDL", "C<TS>DL", "C.*<TS>L"], **ABOVE, lights=[SUN])
            assert_allclose(found[:, 0], numpy.eye(3)[lit] * 0.5 * (0.96 / 1.04) ** (1 + lit), rtol=0.01)

    def test_each_group_has_its_direct_light(self):
        floor = Gltf().add(square(), lambert(0.5), scale(2))
        shot = ABOVE | {"lights": [SUN | {"group": "sun"}, SKY | {"radiance": 0.2}]}
        image = self.render(floor, **shot, aovs=["direct_*", "rest=CD<L.[^'sun']>"])
        assert_allclose([layer(image, f"direct_{group}").mean() for group in ("sun", "default")], [0.5, 0.1], rtol=0.01)
        assert_array_equal(layer(image, "rest"), layer(image, "direct_default"))
        assert_array_equal(image.rgb, self.render(floor, **shot).rgb)

    def test_the_glint_of_a_glow_that_diffuse_rays_cannot_see_is_not_diffuse(self):
        scene = Gltf().add(square(), plastic((0.8, 0.8, 0.8), 0.4), scale(2))
        scene.add(square().inside_out(), lambert(0, 9) | {"name": "panel"}, translate(0, 4, 0))
        shown, hidden = (
            self.means(scene, ["CDO", "CGO"], **ABOVE, objects=[{"name": "panel", "visible_in_diffuse": is_seen}])
            for is_seen in (True, False)
        )
        assert_allclose(hidden, shown * [[0], [1]], rtol=0.02)

    def test_partitions_add_up_to_a_beauty_that_has_not_changed(self):
        scene = still_life(plastic((0.7, 0.2, 0.1), 0.3)).add(ball(), glass(0.2), translate(0, 1, 3) @ scale(0.4))
        lights = [*LIGHTS, {"type": "distant", "irradiance": 1, "casts_shadows": False}, SKY | {"specular": 2}]
        materials = [{"name": "paint", "coat_weight": 1, "sheen_color": 0.3, "subsurface_weight": 0.5}]
        shot = VIEW | {"spp": 8, "lights": lights, "clamp": 1, "fog": {"density": 0.03, "falloff": 0.5}, "materials": materials}
        by_group = [f"{name}_*" for name in BY_FIRST_EVENT]
        image = self.render(scene, **shot, aovs=[*BY_FIRST_EVENT, *BY_LAST_EVENT, *by_group, "light_groups"])
        assert_array_equal(image.rgb, self.render(scene, **shot).rgb)
        for partition in (BY_FIRST_EVENT, BY_LAST_EVENT):
            assert_allclose(sum(layers(image, partition)), image.rgb, rtol=5e-7, atol=1e-10)
        for group in ("default", "sun", "lamps", "sky"):
            parts = [layer(image, f"{name}_{group}") for name in BY_FIRST_EVENT]
            assert_allclose(sum(parts), layer(image, f"light_{group}"), rtol=5e-7, atol=1e-10)
            self.assertTrue(all(part.min() >= 0 and part.max() > 0 for part in parts))


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_fur_skin_and_smoke_give_the_same_bits_and_add_up(self):
        self.ferry("generate", *SMALLEST, "--region-size", "64KB", "-o", "baked")
        aovs = [*BY_FIRST_EVENT, *BY_LAST_EVENT, "direct_*"]
        seen = 0
        # The last differs from the one before in its lights alone, so it is made from kept hits.
        for name, replicas, gain in (("fur", "off", 1), ("cloud", "off", 1), ("fur", "on", 1), ("fur", "on", 2)):
            shot = {"base": name, "aovs": aovs, "resolution": [40, 24], "clamp": 2, "groups": [{"name": "sun", "gain": gain}]}
            frame = ("baked", "--shot", self.write("shot.json", json.dumps(shot)), "--spp")
            self.use_farm(replicas)
            stats = self.assert_farm_renders((*frame, 2), self.reference(*frame, 2))
            image = read_exr(self.folder / "reference.exr")
            assert_allclose(sum(layers(image, BY_LAST_EVENT)), image.rgb, rtol=5e-7, atol=1e-10)
            seen += numpy.array([layer(image, f"last_{event}").max() for event in ("hair", "sss", "V")])
        self.assertTrue(seen.all(), seen)
        self.ferry("refine", stats["job"], "--spp", 3, "-o", "refined.exr")
        self.assert_same_image("refined.exr", self.reference(*frame, 3))
        self.ferry("verify", stats["job"], "--crops", 2, "--crop-size", 4)
