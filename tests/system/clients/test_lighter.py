"""What a lighter does in the pages, in Chromium, and what the pages say when something is amiss."""

import json
import os
import signal

from selenium.webdriver import ActionChains, Keys

from browser import Browser
from harness import read_exr
from live_session import Refusal
from local_farm import wait_until
from made_scenes import Gltf, lambert, rotate, scale, square, translate
from test_live import SCENE, SHOT, LiveTest
from test_web_page import ENDLESS, SMALL, PageTest

VIEW = {key: value for key, value in json.loads(SHOT.split("\n", 1)[1]).items() if key != "lights"}


def street():
    """A wall between two signs."""
    scene = Gltf().add(square(), lambert(0.5), scale(9))
    for name, x, glow in (("neon*", -2.5, 1), ("wall", 0, 0), ("exit", 2.5, 1)):
        scene.add(square(), lambert(0.5, glow), translate(x, 1.5, -1) @ rotate(90, 1, 0, 0), name=name)
    return scene


class Lights(LiveTest):
    def saved(self):
        self.live.ask("save")
        return json.loads(self.file.read_text())

    def last_picture(self):
        self.live.await_end(self.live.ask("state")["edit"])
        return read_exr(self.write("live.exr", self.live.picture("exr")[1])).rgb

    def id_of(self, label):
        groups = self.live.ask("state")["shot"]["groups"]
        return next(light["id"] for group in groups for light in group["lights"] if light["label"] == label)

    def test_any_light_is_found_soloed_copied_and_deleted_and_the_final_is_sent(self):
        lamps = [{"type": "point", "name": "lamp", "position": [x / 20, 3, 1], "intensity": 1} for x in range(60)]
        self.set_up(shot=json.dumps(VIEW | {"lights": lamps}), flags=("--spp", 2))
        browser = self.enterContext(Browser(self.folder))
        browser.driver.get(self.live.url)
        browser.await_frame()
        ActionChains(browser.driver).send_keys("/LAMP 47").perform()
        wait_until(lambda: browser.texts(".item") == ["lamp 47point"], "the one light")
        browser.find(".item").click()
        browser.press("Solo")
        self.live.await_state(lambda state: state["soloed_light"])
        self.write("alone.json", json.dumps(VIEW | {"lights": lamps[47:48], "spp": 2}))
        alone = read_exr(self.folder / self.reference("baked", "--shot", "alone.json")).rgb
        self.assertAlmostEqual(self.last_picture().mean() / alone.mean(), 1, delta=0.01)

        browser.press("Duplicate")
        browser.await_text(".item[aria-pressed=true]", "lamp copy")
        browser.choose("spot")
        browser.await_text(".item[aria-pressed=true]", "spotspot")
        browser.find(".item").click()
        browser.press("Delete")
        self.live.await_state(lambda state: state["shot"]["groups"][0]["count"] == 61)
        browser.press("Send final")
        link = browser.find("#file a").get_attribute("href")
        browser.press("Save")
        browser.await_text("#notices", "shot.json, with all its lights")
        lights = self.saved()["lights"]
        self.assertEqual(lights[:-1], [*lamps[1:], lamps[47] | {"name": "lamp copy"}])
        self.assertEqual(browser.faults(), [])

        self.live.process.terminate()
        self.ferry("wait", link.rpartition("/")[2], "-o", "final.exr")
        self.assert_same_image("final.exr", self.reference("baked", "--shot", self.file))
        browser.driver.get(link)
        browser.await_text("aside", "Download EXR")

    def test_each_new_light_shows_white_as_white_and_the_scenes_list_stays_the_scenes(self):
        self.set_up(shot=json.dumps(VIEW | {"bounces": 1}), scene=SCENE + 'LightSource "point" "float scale" 1e-6\n')
        for kind in ("point", "spot", "distant", "sphere", "disk", "rectangle"):
            light = self.live.ask("add", type=kind, target=[0, 1, -1])["newest_light"]
            self.assertAlmostEqual(self.last_picture()[90:110, 190:210, 0].mean(), 0.7, delta=0.03, msg=kind)
            self.live.change(lights_by_id={light: {"exposure": 1}})
            self.live.ask("copy", light=light)
            self.live.ask("delete", light=light)
            lights = self.saved()["lights"]
            self.assertEqual({name: keys["exposure"] for name, keys in lights.items()}, {f"{kind} copy": 1})
            self.live.ask("delete", light=self.id_of(f"{kind} copy"))
        self.live.ask("undo")
        self.assertEqual(list(self.saved()["lights"]), ["rectangle copy"])
        with self.assertRaisesRegex(Refusal, "cannot add"):
            self.live.ask("add", type="environment", target=[0, 0, 0])

        # An unsaved light and an unsaved change outlast a save in the editor.
        self.live.ask("add", type="point", target=[0, 1, -1])
        self.live.change(lights_by_id={self.id_of("rectangle copy"): {"exposure": 2}})
        edit = self.edit_file(self.file.read_text().replace('"spp": 4', '"spp": 3'))
        self.assertEqual(self.live.await_state(lambda state: state["edit"] >= edit)["notice"], "")
        saved = self.saved()
        self.assertEqual((saved["spp"], saved["lights"]["rectangle copy"]["exposure"]), (3, 2))
        self.assertIn("point", saved["lights"])
        # The scene's light has no name, so it goes by an id.
        shown = self.live.ask("delete", light=1)["shot"]["groups"][0]["lights"]
        self.assertEqual([light["name"] for light in shown], ["point", "rectangle copy"])
        lights = self.saved()["lights"]
        self.assertEqual([light and light["name"] for _, light in sorted(lights.items())], [None, "point", "rectangle copy"])

    def test_a_baked_emitter_is_found_soloed_dimmed_and_grouped(self):
        self.set_up(scene=street(), flags=("--spp", 2))
        browser = self.enterContext(Browser(self.folder))
        browser.driver.get(self.live.url)
        browser.await_frame()
        ActionChains(browser.driver).send_keys("/NEON").perform()
        wait_until(lambda: browser.texts(".item") == ["neon*emitter"], "the one emitter")
        browser.find(".item").click()
        browser.find("[aria-label='Emitter gain']").send_keys(Keys.HOME)
        browser.await_text(".light output", "-8.0")
        browser.find("#group").send_keys("signs\n")
        browser.await_text(".name", "signs")
        self.live.change(groups={"signs": {"gain": 64}})
        neon = {"name": "neon\\*", "gain": 0.003906, "group": "signs"}
        edit = self.edit_file(SHOT.split("\n", 1)[1].replace('"spp": 4', '"spp": 3'))
        self.assertEqual(self.live.await_state(lambda state: state["edit"] >= edit)["notice"], "")
        self.assertEqual(self.saved()["emitters"], [neon])
        self.assert_ends_as_the_file(edit, "--spp", 2)

        browser.press("Solo")
        self.live.await_state(lambda state: state["soloed_emitter"] == "neon*")
        dimmed = [{"name": "*", "gain": 0}, neon | {"gain": 0.25}]
        self.write("alone.json", json.dumps(VIEW | {"lights": [], "emitters": dimmed, "spp": 2}))
        alone = read_exr(self.folder / self.reference("baked", "--shot", "alone.json")).rgb
        self.assertAlmostEqual(self.last_picture().mean() / alone.mean(), 1, delta=0.001)
        browser.press("Off")
        browser.await_text(".light output", "off")
        self.assertEqual(self.last_picture().max(), 0)
        picks = [self.live.ask("pick", x=x, y=80) for x in (85, 200)]
        self.assertEqual([(pick["object"], pick["is_emitter"]) for pick in picks], [("neon*", True), ("wall", False)])
        with self.assertRaisesRegex(Refusal, "no emitter"):
            self.live.ask("solo", emitter="wall")
        self.assertEqual(browser.faults(), [])

    def test_barn_doors_and_blockers_are_edited_and_the_files_own_keep_their_keys(self):
        far = {"center": {"keys": {"1": [50, 0, 0], "9": [60, 0, 0]}}, "density": {"keys": {"1": 1, "9": 0.5}}}
        key = {"type": "spot", "name": "key", "position": [0, 2, 4], "look_at": [0, 1, -1], "intensity": 60}
        text = json.dumps(VIEW | {"bounces": 1, "lights": [key | {"blockers": [far]}]})
        self.set_up(shot=text.replace('"density"', '/* It fades. */ "density"'), flags=("--spp", 1))
        browser = self.enterContext(Browser(self.folder, "1280,1800"))
        browser.driver.get(self.live.url)
        browser.await_frame()

        def is_lit():
            """At the wall's left, middle and right."""
            return (self.last_picture()[100, [160, 200, 240], 0] > 0).tolist()

        self.assertEqual(is_lit(), [True, True, True])
        for selector in (".item", "#doors summary", "#blockers summary", "#overlay"):
            browser.find(selector).click()
        browser.await_text("#pick", "wall")
        browser.press("Add a card")
        browser.await_text("#blockers summary", "(2)")
        self.assertEqual(is_lit(), [True, False, True])
        browser.press("Window", within=".blocker + .blocker")
        browser.await_text(".blocker [aria-pressed=true]", "Window")
        self.assertEqual(is_lit(), [False, True, False])
        browser.press("Remove", within=".blocker + .blocker")
        browser.await_text("#blockers summary", "(1)")
        browser.find("[aria-label='Density of blocker 1']").send_keys(Keys.HOME)
        drag = "arguments[0].value = 4; arguments[0].dispatchEvent(new Event('input'))"
        browser.run(drag, browser.find("[aria-label='Left door']"))
        browser.await_text("#doors output", "4°")
        self.assertEqual(is_lit(), [False, True, True])

        self.live.ask("save")
        before, after = self.file.read_text().split("/* It fades. */")
        far["density"]["keys"]["1"] = 0
        self.assertEqual(json.loads(before + after)["lights"], [key | {"barn_doors": [4, 90, 90, 90], "blockers": [far]}])
        self.assertEqual(browser.faults(), [])

    def test_it_tells_of_a_file_that_has_gone_and_of_a_farm_that_is_down(self):
        self.set_up()
        self.live.ask("save", name="my dusk é-2.json")
        self.assertEqual(self.file.with_name("my dusk é-2.json").read_text(), SHOT)
        self.file.write_text("")
        self.live.await_state(lambda state: state["file_has_gone"])
        self.live.ask("save")
        self.live.await_state(lambda state: not state["file_has_gone"])

        for process in json.loads(self.farm.file.read_text())["processes"]:
            if process["role"] == "coordinator":
                os.kill(process["pid"], signal.SIGKILL)
        self.live.change(camera={"fov": 30})
        self.live.await_state(lambda state: state["progress"]["trouble"], seconds=45)
        self.live.process.kill()


class FarmPage(PageTest):
    def go_offline(self, offline, latency=0):
        self.browser.driver.set_network_conditions(offline=offline, latency=latency, throughput=1 << 30)

    def test_the_queue_fits_counts_every_tap_and_gives_up_when_offline(self):
        self.set_up(2)
        browser, job = self.browser, self.detach("harbor", *ENDLESS)
        browser.driver.set_window_size(1024, 768)
        browser.open(self.url, "queue")
        self.assertGreater(browser.find("td.title").rect["width"], 200)
        cancel, card = browser.find(".danger").rect, browser.find(".card").rect
        self.assertLess(cancel["x"] + cancel["width"], card["x"] + card["width"])
        browser.run("for (let i = 0; i < 5; ++i) arguments[0].click()", browser.find("[title='Raise priority']"))
        wait_until(lambda: self.status(job)["priority"] == 5, "five steps")

        self.go_offline(True)
        browser.await_text("#link", "offline")
        browser.press("Pause")
        browser.await_text("#refusal", "given up")
        self.go_offline(False)
        wait_until(lambda: browser.texts("#link") == [""], "the page to be back")
        browser.press("Raise priority")
        wait_until(lambda: self.status(job)["priority"] == 6, "one more step")
        self.assertEqual(self.status(job)["state"], "running")
        self.ferry("cancel", job)

        browser.open(self.url, "jobs/999")
        browser.await_text("main", "Back to the queue")
        self.assertEqual(browser.texts("#refusal"), [""])
        browser.open(self.url, "regions/none")
        browser.await_text("aside", "no such scene")

        job = self.finished_job(*SMALL)
        browser.open(self.url, f"jobs/{job}")
        browser.find("select").send_keys("]")
        browser.await_text("output", "+0.5")
        self.go_offline(False, latency=1000)
        browser.press("Download EXR")
        browser.open(self.url, "queue")
        wait_until((self.folder / f"job-{job}.exr").exists, "the download")
