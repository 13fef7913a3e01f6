"""What the pages make of shaped lights, shifted cameras, long job numbers and allowed kinds."""

import json

import numpy

from browser import Browser
from harness import read_exr
from test_live import SHOT, LiveTest
from test_web_page import ENDLESS, PageTest

NURBS = '#usda 1.0\ndef NurbsPatch "patch" {}\ndef Sphere "ball" {}\ndef DomeLight "sky" {}\n'


class Live(LiveTest):
    def open_page(self):
        self.set_up()
        self.browser = self.enterContext(Browser(self.folder))
        self.browser.driver.get(self.live.url)
        self.browser.await_frame()

    def show(self, **keys):
        edit = self.edit_file(json.dumps(json.loads(SHOT.partition("\n")[2]) | keys))
        return self.live.await_state(lambda state: state["edit"] >= edit, seconds=30)["shot"]

    def call(self, module, function, *arguments):
        script = """const [module, name, values, done] = arguments;
            import(new URL(module, document.scripts[0].src)).then((m) => done(m[name](...values)));"""
        return self.browser.driver.execute_async_script(script, module, function, arguments)

    def test_a_marker_is_drawn_at_the_pixel_whose_ray_meets_it(self):
        self.open_page()
        for camera in (
            {"shift": [0.2, -0.1]},
            {"shift": [-0.1, 0.05], "pixel_aspect": 2, "fov_axis": "horizontal"},
            {"shift": [0.1, 0.1], "pixel_aspect": 0.4, "fov_axis": "shorter", "mirrored": True},
            {"shift": [0.2, 0.1], "pixel_aspect": 1.5, "orthographic_height": 4},
            {"motion": {"shift": [0.2, 0], "via": [{"time": 0.5, "position": [1, 0, 0]}]}},
        ):
            shot = self.show(camera={"position": [0, 4, 5], "look_at": [0, 0, 0]} | camera)
            point = self.live.ask("pick", x=150, y=160)["position"]
            at = self.call("camera.js", "project", shot["camera"], shot["resolution"], point)
            numpy.testing.assert_allclose((at["x"], at["y"]), (150.5, 160.5), atol=0.01, err_msg=str(camera))

    def test_an_area_lights_beam_goes_where_it_is_aimed(self):
        self.open_page()
        beam = {"center": [-2, 2, 2], "radiance": 50, "cone_angle": 15, "diffuse": 0.5}
        pick = self.live.ask("pick", x=260, y=180)
        for shape in (
            {"type": "sphere", "radius": 0.1},
            {"type": "disk", "radius": 0.1, "axis": [0, -1, 0]},
            {"type": "rectangle", "edge_u": [0.2, 0, 0], "edge_v": [0, 0, 0.2], "axis": [0, -1, 0]},
        ):
            with self.subTest(shape["type"]):
                light = self.show(lights=[beam | shape], bounces=1)["groups"][0]["lights"][0]
                keys = self.call("lights.js", "aim", light, pick)
                self.assertIsNotNone(keys)
                self.live.change(lights_by_id={light["id"]: keys})
                self.live.ask("save")
                self.assertEqual(json.loads(self.file.read_text())["lights"], [beam | shape | keys])
                image = self.reference("baked", "--shot", self.file, "--crop", "259,179,262,182")
                self.assertGreater(read_exr(self.folder / image).luminance.min(), 0)

    def test_a_click_finds_a_holdout_and_passes_through_what_the_camera_does_not_see(self):
        self.set_up()
        for keys, found in (({"holdout": True}, "wall"), ({"visible_to_camera": False}, "floor")):
            self.show(objects=[{"name": "wall"} | keys])
            self.assertEqual((self.live.ask("pick", x=200, y=135) or {}).get("object"), found)


class Farm(PageTest):
    def test_a_jobs_whole_number_and_what_was_allowed_can_be_read(self):
        self.set_up(2)
        self.write("patch.usda", NURBS)
        job = self.detach("patch.usda", "--allow", "nurbs", "--resolution", "32x32", "--spp", 1)
        self.detach("harbor", *ENDLESS)
        browser = self.browser
        browser.open(self.url, "queue")
        browser.await_text("main", "Pause")

        def edge(selector, side):
            return browser.run(f"return document.querySelector('{selector}').getBoundingClientRect().{side}")

        for width in (1280, 1024, 961, 760, 500):
            browser.driver.set_window_size(width, 800)
            with self.subTest(width=width):
                self.assertLess(edge(f"#job-{job} .number a", "right"), edge(f"#job-{job} canvas", "left"))
                self.assertGreater(edge("td.title", "width"), 150)
                self.assertLess(edge("button.danger", "right"), edge(".card", "right"))

        browser.open(self.url, f"jobs/{job}")
        browser.await_text("aside", f"Job {job}")
        self.assertEqual(dict(zip(browser.texts("dt"), browser.texts("dd"), strict=True)).get("Allowed"), "nurbs=1")
