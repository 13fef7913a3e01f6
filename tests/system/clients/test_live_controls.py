"""The controls of `ferry live` do what its page says."""

import contextlib
import json
import subprocess

from selenium.webdriver import Keys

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


class Panel(LiveTest):
    def open_and_find(self, text, scene=SCENE, **shot):
        """Chooses the one light that is found."""
        self.set_up(1, json.dumps(VIEW | shot), scene=scene)
        self.live.ask("find", text=text)
        self.browser = self.enterContext(Browser(self.folder))
        self.browser.driver.get(self.live.url)
        self.browser.find(".item").click()

    def test_the_last_emitter_of_a_group_with_a_gain_may_leave_it(self):
        self.open_and_find("exit", street(), emitters=[{"name": "exit", "group": "neon"}], groups=[{"name": "neon", "gain": 2}])
        self.browser.find("#group").send_keys("2\n")
        with self.known_bug("live-cannot-regroup-a-last-emitter"):
            wait_until(lambda: self.live.ask("state")["unsaved"] or "neon" in str(self.browser.texts("#notices")), "an answer", 10)
            self.assertTrue(self.live.ask("state")["unsaved"], self.browser.texts("#notices"))

    def test_a_soloed_light_stays_in_the_list(self):
        self.open_and_find("lamp30", lights=[SPOT | {"name": f"lamp{i}"} for i in range(40)])
        self.browser.press("Solo")
        self.browser.await_text(".light [aria-pressed=true]", "Solo")
        state = self.live.ask("find", text="")
        listed = [light["id"] for group in state["shot"]["groups"] for light in group["lights"]]
        with self.known_bug("live-hides-a-solo"):
            self.assertIn(state["soloed_light"], listed)

    def test_a_double_click_gives_a_door_the_files_value(self):
        self.open_and_find("key", lights=[SPOT | {"barn_doors": [30, 30, 30, 30]}])
        self.browser.find("#doors summary").click()
        door = self.browser.find("[aria-label='Left door']")
        door.send_keys(Keys.RIGHT)
        self.live.await_state(lambda state: state["unsaved"])
        self.browser.run("arguments[0].dispatchEvent(new MouseEvent('dblclick'))", door)
        with self.known_bug("live-does-not-reset-blockers"):
            wait_until(lambda: self.browser.texts("#doors output")[0] == "30°", "the file's value", 3)

    def test_ctrl_s_saves_from_within_find(self):
        self.open_and_find("key", lights=[SPOT])
        self.live.change(camera={"fov": 30})
        self.browser.find("#find").send_keys(Keys.CONTROL, "s")
        with self.known_bug("live-keys-and-notices-slip"):
            wait_until(lambda: not self.live.ask("state")["unsaved"], "the save", 3)
