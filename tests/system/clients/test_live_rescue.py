"""`ferry live` loses no edit and no snapshot to a slip of the hand, a silent farm or its own death."""

import json
import signal
import subprocess
import urllib.request

from selenium.webdriver import Keys

from harness import FERRY
from live_session import LiveSession, Refusal
from local_farm import wait_until
from test_changed_sources import gltf, lamp
from test_live_controls import SPOT, VIEW, PanelTest


class RescueTest(PanelTest):
    def another_session(self, scene="baked", *flags):
        arguments = scene, "--shot", self.file, "--farm", self.farm.file, *flags
        return self.enterContext(LiveSession(FERRY, *arguments, cwd=self.folder, stderr=subprocess.DEVNULL))

    def names_beside_the_shot(self):
        return {path.name for path in self.file.parent.iterdir()}

    def slow_double_click(self, selector, has_acted):
        """The page is drawn again between the two clicks."""
        x, y = self.browser.run("const r = arguments[0].getBoundingClientRect(); return [r.x + r.width / 2, r.y + r.height / 2]", self.browser.find(selector))
        self.browser.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": "mouseMoved", "x": x, "y": y})
        for count in (1, 2):
            for kind in ("mousePressed", "mouseReleased"):
                event = {"type": kind, "x": x, "y": y, "button": "left", "clickCount": count}
                self.browser.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event)
            wait_until(has_acted, "the first click's effect")


class Slips(RescueTest):
    def test_a_double_click_removes_one_snapshot_and_undo_brings_it_back(self):
        def snapshots():
            return [snapshot["id"] for snapshot in self.live.ask("state")["snapshots"]]

        self.open_and_find("key", lights=[SPOT])
        self.live.await_end(self.live.change(camera={"fov": 30}))
        for _ in range(3):
            self.live.ask("snapshot")
        picture = self.live.picture(snapshot=1)
        self.browser.find("#snapshot-3")
        self.slow_double_click("#snapshot-1 .actions button:last-child", lambda: not self.browser.texts("#snapshot-1"))
        self.saved()
        self.assertEqual(snapshots(), [2, 3])

        self.live.change(camera={"fov": 20})
        self.assertEqual((self.live.ask("undo")["shot"]["camera"]["fov"], snapshots()), (30, [2, 3]))
        self.browser.press("Undo")
        self.browser.find("#snapshot-1")
        self.assertEqual((self.live.ask("state")["shot"]["camera"]["fov"], self.live.picture(snapshot=1)), (30, picture))

    def test_a_double_click_removes_one_blocker(self):
        self.open_and_find("key", lights=[SPOT | {"blockers": [{"center": [x, 0, 0]} for x in (7, 8)]}])
        self.browser.find("#blockers summary").click()
        self.slow_double_click(".blocker .controls button:last-child", lambda: len(self.browser.texts(".blocker")) < 2)
        self.assertEqual(self.saved()["lights"][0]["blockers"], [{"center": [8, 0, 0]}])

    def test_a_deleted_lights_comment_stands_above_no_other_light(self):
        self.open_and_find("key", lights=[SPOT, SPOT | {"name": "fill"}])
        self.live.await_end(self.edit_file(self.file.read_text().replace('"lights": [', '"lights": [\n// Why the key.\n')))
        self.browser.press("Delete")
        self.browser.press("Save")
        self.browser.await_text("#notices", "Saved")
        self.assertRegex(self.file.read_text(), '(?s)"fill".*// Why the key')
        self.assertNotIn('"key"', self.file.read_text())

    def test_a_copy_needs_a_name(self):
        self.open_and_find("key", lights=[SPOT])
        self.browser.run("window.prompt = () => ' '")
        self.browser.press("Save a copy…")
        self.browser.await_text("#notices", "needs a name")
        self.assertRaisesRegex(Refusal, "blank", self.live.ask, "save", name=" .json")
        self.assertEqual(self.names_beside_the_shot(), {"shot.json"})


class Deaths(RescueTest):
    def test_the_next_session_offers_the_changes_of_one_that_has_ended_in_any_way(self):
        self.open_and_find("key", lights=[SPOT])
        for fov, death in enumerate((signal.SIGKILL, signal.SIGQUIT, signal.SIGINT), 21):
            self.live.change(camera={"fov": fov})
            self.live.process.send_signal(death)
            self.live.process.wait()
            self.browser.driver.get("about:blank")
            self.live = self.another_session()
            self.browser.driver.get(self.live.url)
            self.browser.await_text("#notices", "shot.unsaved.json")
            self.assertFalse(self.live.ask("state")["unsaved"])
            self.browser.press("Bring them back")
            self.assertEqual(self.saved()["camera"]["fov"], fov)
            self.assertEqual(self.names_beside_the_shot(), {"shot.json"})
        self.browser.faults()  # The page's requests failed while no session was there.

    def test_an_offer_loses_neither_its_changes_nor_what_was_typed_since(self):
        self.set_up(1, json.dumps(VIEW))
        self.live.change(camera={"fov": 21})
        self.assertEqual(self.another_session().ask("state")["offer"], "")
        self.live.process.kill()
        self.live.process.wait()
        typed = json.dumps(VIEW | {"seed": 7})
        wait_until(lambda: self.file.write_text(typed) and self.file.stat().st_mtime > max(path.stat().st_mtime for path in self.file.parent.glob(".*")), "a later time")

        declining = self.another_session()
        self.assertEqual(declining.ask("decline", offer="shot.unsaved.json")["offer"], "")
        live = self.another_session()
        self.assertRaises(Refusal, live.ask, "take", offer="../shots/shot.json")
        self.assertIn("shot.unsaved-2.json", live.ask("take", offer="shot.unsaved.json")["notice"])
        self.assertEqual(self.file.with_name("shot.unsaved-2.json").read_text(), typed)
        live.ask("undo")
        live.ask("save")
        self.assertEqual(json.loads(self.file.with_name("shot.unsaved.json").read_text())["camera"]["fov"], 21)

    def test_changes_that_cannot_be_kept_on_disk_are_made_with_a_warning(self):
        self.set_up(1, json.dumps(VIEW))
        self.file.unlink()
        self.file.parent.rmdir()
        self.assertNotEqual(self.live.ask("change", changes={"camera": {"fov": 21}})["keeping_failure"], "")
        self.assertEqual(self.live.ask("save")["keeping_failure"], "")


class Finals(RescueTest):
    def test_a_final_that_waits_for_the_farm_holds_up_no_edit(self):
        self.set_up(1, json.dumps(VIEW | {"lights": [SPOT]}), flags=("--patience", 3600))
        self.open_page()
        self.choose("key")
        self.farm.down()
        self.browser.press("Send final")
        self.browser.await_text("#notices", "Sending the final")
        self.slider("Light exposure").send_keys(Keys.RIGHT)
        self.browser.press("Save")
        self.browser.await_text("#notices", "Saved")
        self.slider("Light exposure").send_keys(Keys.RIGHT)
        self.live.await_state(lambda state: state["unsaved"])
        self.browser.driver.get("about:blank")
        self.live.process.send_signal(signal.SIGINT)
        self.live.process.wait()
        files = self.file, self.file.with_name("shot.unsaved.json")
        self.assertEqual([json.loads(file.read_text())["lights"][0]["exposure"] for file in files], [0.1, 0.2])
        self.browser.faults()  # The page's requests failed when the session ended.

    def test_nor_does_a_new_shutter(self):
        self.start_farm(1)
        self.file = self.write("shot.json", json.dumps(VIEW))
        self.live = self.another_session(self.write("set.gltf", gltf([lamp(0)])), "--time", 1, "--patience", 3600)
        self.farm.down()
        self.edit_file(json.dumps(VIEW | {"shutter": 0.5}))
        self.assertRaisesRegex(Refusal, "would undo what you have typed", self.live.ask, "save")
        edit = self.live.change(camera={"fov": 21})
        self.farm.up("--workers", 1)
        self.live.await_end(edit + 1)
        self.live.ask("save")
        saved = json.loads(self.file.read_text())
        self.assertEqual((saved["shutter"], saved["camera"]["fov"]), (0.5, 21))

    def test_its_link_outlasts_the_leader(self):
        self.set_up(2, json.dumps(VIEW))
        first = self.live.ask("final")["final"]["url"]
        self.farm.kill(self.farm.leader()[0])
        link = self.live.await_state(lambda state: state["final"]["url"] != first, 60)["final"]["url"]
        self.assertEqual(link.partition("#")[2], first.partition("#")[2])
        with urllib.request.urlopen(link) as page:
            self.assertEqual(page.status, 200)

    def test_the_page_says_when_it_lacks_the_last_save(self):
        self.open_and_find("key", lights=[SPOT])
        text = self.file.read_text()
        self.edit_file(text + ",")
        self.browser.press("Send final")
        self.browser.await_text("#notices", "lacks your last edit")
        self.edit_file(text)
        self.assertFalse(self.live.ask("final")["final"]["lacks_file"])
