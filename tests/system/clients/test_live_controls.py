"""The controls of `ferry live` do what its page says."""

import contextlib
import json
import subprocess

from selenium.webdriver import ActionChains, Keys

from browser import Browser
from harness import FERRY
from live_session import LiveSession, Refusal
from local_farm import wait_until
from test_lighter import street
from test_live import SCENE, LiveTest

VIEW = {"resolution": [64, 32], "spp": 1, "camera": {"position": [0, 1, 5], "look_at": [0, 1, 0]}}
SPOT = {"type": "spot", "name": "key", "position": [2, 3, 2], "intensity": 20}


class Saving(LiveTest):
    def test_a_reset_does_not_write_out_the_scenes_lights(self):
        self.start_farm(1)
        file = self.write("shot.json", json.dumps({"base": "dusk", "resolution": [32, 32], "spp": 1}))
        arguments = self.make_harbor(size="10MB"), "--shot", file, "--farm", self.farm.file
        live = self.enterContext(LiveSession(FERRY, *arguments, cwd=self.folder, stderr=subprocess.DEVNULL))
        [moon] = (light["id"] for group in live.ask("find", text="moon")["shot"]["groups"] for light in group["lights"])
        live.change(lights_by_id={moon: {"exposure": 1}})
        live.ask("add", type="point", target=[0, 0, 0])
        live.change(lights_by_id={moon: {"exposure": None}})
        live.ask("save")
        self.assertLessEqual(len(json.loads(file.read_text())["lights"]), 2)

    def test_a_file_that_was_broken_and_then_deleted_is_written_again(self):
        self.set_up(1, json.dumps(VIEW))
        self.edit_file("{")
        self.live.await_state(lambda state: state["file_error"])
        self.file.unlink()
        self.live.await_state(lambda state: state["file_has_gone"])
        with contextlib.suppress(Refusal):
            self.live.ask("save")
        self.assertTrue(self.file.exists())

    def test_so_is_one_whose_folder_was_deleted(self):
        self.set_up(1, json.dumps(VIEW))
        self.file.unlink()
        self.file.parent.rmdir()
        self.live.ask("save")
        self.assertEqual(json.loads(self.file.read_text()), VIEW)


class Regrouping(LiveTest):
    def open_street(self, **shot):
        self.set_up(1, json.dumps(VIEW | {"lights": [SPOT]} | shot), scene=street())

    def test_only_the_emptied_group_loses_its_gain(self):
        groups = [{"name": "default", "gain": 3}]
        self.open_street(emitters=[{"name": "exit", "gain": 2}, {"name": "e*", "gain": 4}], groups=groups)
        self.live.change(emitters={"exit": {"gain": 5, "group": "signs"}})
        self.live.change(groups={"signs": {"gain": 2}})
        self.live.change(emitters={"exit": {"group": "exits"}})
        self.live.ask("save")
        self.assertEqual(json.loads(self.file.read_text())["groups"], groups)

    def test_a_gain_that_a_later_pattern_overrules_may_be_set_and_reset_meanwhile(self):
        self.open_street(emitters=[{"name": "exit", "group": "signs"}, {"name": "e*", "gain": 4}], groups=[{"name": "signs", "gain": 2}])
        for steps in ([{"group": "exits"}, {"gain": 5}], [{"gain": 5}, {"group": "exits"}, {"gain": None}]):
            for values in (*steps, None):
                self.live.change(emitters={"exit": values})
            self.assertFalse(self.live.ask("state")["unsaved"], steps)

    def test_a_refilled_group_has_its_keys_and_its_place_again(self):
        first, last, other = {"name": "signs", "gain": 2}, {"name": "signs", "gain": 5}, {"name": "default", "gain": 3}
        self.open_street()
        for groups in ([first, other], [{"keys": {"1": first, "9": last}}], {"keys": {"1": [first], "5": [], "9": [other, last]}}):
            with self.subTest(groups=groups):
                shot = VIEW | {"lights": [SPOT], "emitters": [{"name": "exit", "group": "signs"}], "groups": groups}
                self.live.await_picture(self.edit_file(json.dumps(shot)))
                self.live.change(camera={"fov": 30})
                self.live.change(emitters={"exit": {"group": "exits"}})
                self.live.change(emitters={"exit": None})
                changes = self.live.ask("state")["changes"]
                self.live.change(emitters={"exit": {"group": "exits"}})
                self.live.ask("add", type="point", target=[0, 0, 0])
                self.live.change(emitters={"exit": {"group": "signs"}})
                self.live.ask("save")
                self.assertEqual(json.loads(self.file.read_text())["groups"], groups)
                self.assertEqual(changes, {"camera": {"fov": 30}})


class PanelTest(LiveTest):
    def open_and_find(self, text, scene=SCENE, **shot):
        """Chooses the one light that is found."""
        self.set_up(1, json.dumps(VIEW | shot), scene=scene)
        self.open_page()
        self.choose(text)

    def open_page(self):
        self.browser = self.enterContext(Browser(self.folder, "1280,1800"))
        self.addCleanup(lambda: self.assertEqual(self.browser.faults(), []))
        self.browser.driver.get(self.live.url)

    def choose(self, text):
        """The first light that is found."""
        version = self.live.ask("find", text=text)["version"]
        script = "import('/page/live/session.js').then((m) => arguments[0](m.session.state?.version ?? 0))"
        wait_until(lambda: self.browser.driver.execute_async_script(script) >= version, "what was found")
        self.browser.find(".item").click()

    def saved(self):
        """The file, after the page has saved it. The page's earlier requests come first."""
        self.browser.driver.execute_async_script("import('/page/live/session.js').then((m) => m.act('save')).then(arguments[0])")
        return json.loads(self.file.read_text())

    def slider(self, label):
        return self.browser.find(f"[aria-label='{label}']")

    def double_click(self, *labels):
        for label in labels:
            self.browser.double_click(self.slider(label))


class Panel(PanelTest):
    def test_the_last_emitter_of_a_group_with_a_gain_may_leave_it(self):
        self.open_and_find("exit", street(), emitters=[{"name": "exit", "group": "neon"}], groups=[{"name": "neon", "gain": 2}])
        before = self.saved()
        self.browser.find("#group").send_keys("2\n")
        self.browser.await_text(".name", "neon2")
        self.browser.press("Reset")
        self.assertEqual(self.saved(), before)
        self.slider("Gain of neon").send_keys(Keys.RIGHT)
        self.browser.find("#group").send_keys("3\n")
        after = self.saved()
        self.assertEqual((after["emitters"], after["groups"]), ([{"name": "exit", "group": "neon3"}], []))

    def test_a_solo_stays_in_sight_and_its_darkness_is_no_fault(self):
        lamps = [SPOT | {"type": "point", "name": f"lamp{i}", "intensity": 1e-4 if i == 30 else 1} for i in range(40)]
        self.open_and_find("lamp30", lights=lamps)
        self.browser.press("Solo")
        self.browser.await_text(".light [aria-pressed=true]", "Solo")
        state = self.live.ask("find", text="")
        listed = [light["id"] for group in state["shot"]["groups"] for light in group["lights"]]
        self.assertEqual((state["soloed_light"] in listed, self.live.await_end(state["edit"])["progress"]["trouble"]), (True, ""))
        self.live.ask("find", text="lamp7")
        self.browser.await_text(".item", "lamp7")
        self.browser.await_text("#notices", "solo of lamp30")
        self.browser.press("All lights")
        self.live.await_state(lambda state: not state["soloed_light"])

    def test_a_double_click_gives_a_door_the_files_value(self):
        self.open_and_find("key", lights=[SPOT | {"barn_doors": [30, 30, 30, 30]}])
        self.browser.find("#doors summary").click()
        for expected in (30.5, 31):
            for door in ("Left door", "Right door"):
                self.slider(door).send_keys(Keys.RIGHT)
            self.double_click("Left door")
            self.assertEqual(self.saved()["lights"][0]["barn_doors"], [30, expected, 30, 30])
            self.double_click("Right door")
            self.assertEqual(self.saved()["lights"][0]["barn_doors"], [30, expected, 30, 30])

    def test_a_double_click_gives_a_blocker_the_files_value(self):
        first = {"center": [9, 0, 0], "size": [4, 4, 4], "density": 0.2}
        second = {"center": [0, 1, 0], "size": [0.1, 0.2, 0.3], "density": {"keys": {"1": 0.7, "9": 0.5}}}
        self.open_and_find("key", lights=[SPOT | {"blockers": [first, second]}])
        self.browser.find("#blockers summary").click()
        self.browser.press("Remove")
        self.browser.await_text("#blockers summary", "(1)")
        labels = [f"{name} of blocker 1" for name in ("Depth", "Width", "Edge", "Turn y", "Density")]
        for label in labels:
            self.slider(label).send_keys(Keys.HOME)
        self.double_click(*labels[1:])
        self.assertEqual(self.saved()["lights"][0]["blockers"], [second | {"size": [0.1, 0.2, 0]}])

    def test_a_range_has_a_distance_and_no_place(self):
        self.open_and_find("key", lights=[SPOT | {"blockers": [{"shape": "range", "radius": 2, "edge": 1}]}])
        self.browser.find("#blockers summary").click()
        self.slider("Distance of blocker 1").send_keys(Keys.HOME)
        self.assertEqual(self.saved()["lights"][0]["blockers"], [{"shape": "range", "radius": 0, "edge": 1}])

    def test_move_to_pick_needs_a_pick_and_keeps_a_cards_turn(self):
        card = {"shape": "card", "center": [9, 9, 9], "rotation": [10, 20, 30]}
        self.open_and_find("key", lights=[SPOT | {"blockers": [card]}])
        self.browser.find("#blockers summary").click()
        self.browser.press("Move to pick")
        unpicked = self.saved()["lights"][0]["blockers"]
        self.browser.await_frame()
        self.browser.find("#overlay").click()
        self.browser.await_text("#pick", "wall")
        self.browser.press("Move to pick")
        [moved] = self.saved()["lights"][0]["blockers"]
        self.assertEqual((unpicked, moved["rotation"]), ([card], card["rotation"]))
        self.assertAlmostEqual(moved["center"][2], 0.5, delta=0.01)

    def test_ctrl_s_saves_from_within_a_text_field(self):
        self.open_and_find("exit", street())
        self.live.change(camera={"fov": 30})
        self.browser.find("#find").send_keys(Keys.CONTROL, "s")
        wait_until(lambda: '"fov": 30' in self.file.read_text(), "the save")
        self.browser.find("#group").send_keys("signs", Keys.CONTROL, "s")
        wait_until(lambda: '"group": "signs"' in self.file.read_text(), "what was typed")

    def test_only_a_choice_in_the_add_list_adds_a_light(self):
        self.open_and_find("key", lights=[SPOT])
        self.browser.run("document.querySelector('select').focus()")
        ActionChains(self.browser.driver).send_keys("p", Keys.DOWN).perform()
        self.assertEqual(self.saved()["lights"], [SPOT])
        self.browser.find("select:open")

    def test_a_notice_goes_with_its_undo_and_a_files_name_keeps_its_spelling(self):
        self.open_and_find("key", lights=[SPOT])
        self.live.change(camera={"fov": 30})
        self.edit_file(self.file.read_text().replace('"look_at"', '"fov": 50, "look_at"'))
        self.browser.await_text("#notices", "Undo brings them back")
        self.browser.press("Undo")
        wait_until(lambda: "Undo" not in self.browser.texts("#notices")[0], "the notice to go")

        script = "import('/page/format.js').then((m) => arguments[1](arguments[0].flatMap(m.sentence)))"
        names = ["r.json: groups[0]: no light", "my shots/r.json: no light", "r.json could not be read", "worker-3 is down"]
        shown = self.browser.driver.execute_async_script(script, [*names, "saved r.json", "it's lost: all of it"])
        self.assertEqual(shown, [*names, "Saved r.json", "It's lost: all of it"])
