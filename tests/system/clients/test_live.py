"""`ferry live` on a real farm: its file, its page in a real browser, and what it leaves behind."""

import base64
import contextlib
import json
import os
import pathlib
import signal
import socket
import subprocess
import threading

import numpy
from browser import Browser, read_png
from farm import FarmTest
from harness import FERRY, read_exr, write_exr
from live_session import LiveSession, Refusal, save_by_rename
from local_farm import wait_until
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from test_etcd_members import ask, encode
from test_light_shaping import DOWNLIGHT, ies

# A floor at y = 0, and on it a wall at z = -1 from x = -1 to 1.
SCENE = """
WorldBegin
MakeNamedMaterial "floor" "string type" "diffuse"
MakeNamedMaterial "wall" "string type" "diffuse" "rgb reflectance" [0.7 0.3 0.2]
NamedMaterial "floor"
Shape "trianglemesh" "point3 P" [-9 0 -9  9 0 -9  9 0 9  -9 0 9] "integer indices" [0 2 1  0 3 2]
NamedMaterial "wall"
Shape "trianglemesh" "point3 P" [-1 0 -1  1 0 -1  1 2 -1  -1 2 -1] "integer indices" [0 1 2  0 2 3]
"""
SHOT = """// A comment, which saving must keep.
{
  "resolution": [400, 200],
  "spp": 4,
  "camera": {"position": [0, 1, 5], "look_at": [0, 1, 0], "up": [0, 1, 0], "mirrored": false,
             "fov": 40, "fov_axis": "vertical"},
  "lights": [
    {"type": "spot", "name": "key", "group": "key", "position": [2, 3, 2], "intensity": 20},
    {"type": "environment", "group": "sky", "radiance": 0.3}
  ]
}
"""


class LiveTest(FarmTest):
    def set_up(self, workers=2, shot=SHOT, flags=(), stderr=subprocess.DEVNULL, scene=SCENE, **options):
        self.start_farm(workers, **options)
        source = self.write("room.pbrt", scene) if isinstance(scene, str) else scene.write(self.folder)
        self.ferry("bake", source, "-o", "baked")
        self.file = self.write("shots/shot.json", shot)
        arguments = ("baked", "--shot", "shots/shot.json", "--farm", self.farm.file, *flags)
        self.live = self.enterContext(
            LiveSession(FERRY, *arguments, cwd=self.folder, stderr=stderr)
        )

    def edit_file(self, text, save=save_by_rename):
        """Returns the number of the edit that it should become."""
        edit = self.live.ask("state")["edit"] + 1
        save(self.file, text)
        return edit

    def assert_ends_as_the_file(self, edit, *options, layer="frame"):
        """The last picture has every bit of one process's."""
        self.assertEqual(self.live.await_end(edit)["progress"]["trouble"], "")
        self.write("live.exr", self.live.picture("exr", layer=layer)[1])
        frame = ("baked", "--shot", self.file, "--aovs", "light_groups", *options)
        self.assert_same_image("live.exr", self.reference(*frame))


class Files(LiveTest):
    def test_every_way_of_saving_renders_again_and_a_broken_file_changes_nothing(self):
        self.set_up()
        self.assert_ends_as_the_file(1)
        self.assert_ends_as_the_file(self.edit_file(SHOT.replace("20}", "30}")))
        self.assert_ends_as_the_file(
            self.edit_file(SHOT.replace("20}", "40}"), pathlib.Path.write_text)
        )
        self.file.rename(self.folder / "shots/backup")
        self.assert_ends_as_the_file(self.edit_file(SHOT, pathlib.Path.write_text))

        before, picture = self.live.ask("state"), self.live.picture()
        self.edit_file(SHOT.replace('"spp": 4', '"spp": 0'))
        state = self.live.await_state(lambda state: state["file_error"])
        self.assertIn("shot.json: spp: must be from 1", state["file_error"])
        self.assertEqual((state["edit"], self.live.picture()), (before["edit"], picture))
        with self.assertRaisesRegex(Refusal, "mend that first"):
            self.live.ask("save")
        self.assertIn('"spp": 0', self.file.read_text())

        sky = self.folder / "shots/sky.exr"
        write_exr(sky, {name: numpy.full((4, 8), 0.2) for name in "RGB"})
        edit = self.edit_file(SHOT.replace('"radiance": 0.3', '"image": "sky.exr"'))
        self.assert_ends_as_the_file(edit)
        write_exr(self.folder / "new.exr", {name: numpy.full((4, 8), 0.6) for name in "RGB"})
        (self.folder / "new.exr").rename(sky)
        self.assert_ends_as_the_file(edit + 1)
        self.assertEqual(self.live.ask("state")["file_error"], "")

    def test_saving_a_gobo_or_an_ies_profile_renders_again(self):
        self.set_up()
        gobo, profile = self.folder / "shots/gobo.exr", self.folder / "shots/beam.ies"
        write_exr(gobo, {name: numpy.eye(8) for name in "RGB"})
        edit = self.edit_file(SHOT.replace("20}", '20, "gobo": "gobo.exr", "ies": "beam.ies", "outer_angle": 60, "inner_angle": 50}'))
        self.live.await_state(lambda state: "beam.ies" in state["file_error"])
        save_by_rename(profile, ies([DOWNLIGHT]))
        self.assert_ends_as_the_file(edit)
        save_by_rename(profile, ies([DOWNLIGHT[::-1]]))
        self.assert_ends_as_the_file(edit + 1)
        write_exr(self.folder / "new.exr", {name: 1 - numpy.eye(8) for name in "RGB"})
        (self.folder / "new.exr").rename(gobo)
        self.assert_ends_as_the_file(edit + 2)
        self.assertEqual(self.live.ask("state")["file_error"], "")

    def test_the_pages_changes_outlast_a_save_of_the_file_and_the_end_of_the_session(self):
        self.set_up()
        self.live.change(camera={"fov": 30}, groups={"key": {"gain": 2}})
        with self.assertRaisesRegex(Refusal, "camera.fov: must be"):
            self.live.change(camera={"fov": -1})
        edit = self.edit_file(SHOT.replace('"spp": 4', '"spp": 3'))
        self.live.await_picture(edit)
        self.file.chmod(0o640)
        self.live.ask("save")
        saved = SHOT.replace('"spp": 4', '"spp": 3').replace('"fov": 40', '"fov": 30')
        saved = saved.replace("  ]\n", '  ],\n  "groups": [{"name": "key", "gain": 2}]\n')
        self.assertEqual((self.file.read_text(), self.file.stat().st_mode & 0o777), (saved, 0o640))
        self.assert_ends_as_the_file(edit)

        self.live.change(camera={"fov": 20})
        self.edit_file(saved.replace('"spp": 3', '"spp": 65536'))
        self.live.await_state(
            lambda state: state["progress"]["done"] > 0 and state["shot"]["spp"] > 3
        )
        self.live.process.send_signal(signal.SIGINT)
        self.live.process.wait()
        self.assertIn('"fov": 20', (self.folder / "shots/shot.unsaved.json").read_text())
        self.assertEqual(self.status()["room"]["unfinished_jobs"], 0)

    def test_a_sky_that_is_replaced_by_one_of_the_same_time_renders_again(self):
        self.set_up()
        sky, new = self.folder / "shots/sky.exr", self.folder / "new.exr"
        for path, radiance in ((sky, 0.25), (new, 0.5)):
            write_exr(path, {name: numpy.full((4, 8), radiance) for name in "RGB"})
            os.utime(path, (1e9, 1e9))
        shot = SHOT.replace('"radiance": 0.3', '"image": "sky.exr"')
        self.assert_ends_as_the_file(self.edit_file(shot))
        new.rename(sky)
        self.edit_file(shot.replace("20}", "30}"))
        brighter = '"intensity": [30, 30, 30]'
        state = self.live.await_state(lambda state: brighter in json.dumps(state["shot"]["groups"]))
        self.assert_ends_as_the_file(state["edit"])

    def test_a_sky_that_comes_late_is_seen_though_the_page_has_changed_meanwhile(self):
        self.set_up()
        self.edit_file(SHOT.replace('"radiance": 0.3', '"image": "sky.exr"'))
        self.live.await_state(lambda state: state["file_error"])
        self.live.change(camera={"fov": 30})
        write_exr(self.folder / "new.exr", {name: numpy.full((4, 8), 0.5) for name in "RGB"})
        (self.folder / "new.exr").rename(self.folder / "shots/sky.exr")
        state = self.live.await_state(lambda state: not state["file_error"], seconds=60)
        self.live.ask("save")
        self.assert_ends_as_the_file(state["edit"])

    def test_a_click_finds_the_surface_though_the_camera_moves(self):
        motion = '"motion": {"position": [0, 0, -2], "look_at": [0.5, 0, 0]}, "fov": 40'
        self.set_up(shot=SHOT.replace('"fov": 40', motion))
        for x in range(190, 230, 10):
            self.assertAlmostEqual(self.live.ask("pick", x=x, y=80)["position"][2], -1, delta=0.01)

    def test_a_solo_among_too_many_groups_for_layers_is_rendered(self):
        lamps = [{"type": "point", "position": [n / 9, 2, 2], "intensity": 1, "group": f"g{n}"} for n in range(17)]
        shot = {"resolution": [64, 32], "spp": 2, "lights": lamps}
        self.set_up(shot=json.dumps(shot))
        self.live.await_end(1)
        for soloed, dark in ((["g0"], lamps[1:]), ([], [])):
            self.live.await_end(self.live.ask("solo", groups=soloed)["edit"])
            self.write("live.exr", self.live.picture("exr")[1])
            groups = [{"name": lamp["group"], "gain": 0} for lamp in dark]
            mixed = self.write("mixed.json", json.dumps(shot | {"groups": groups}))
            self.assert_same_image("live.exr", self.reference("baked", "--shot", mixed))

    def test_going_back_to_a_snapshot_keeps_the_comments_that_were_typed_since(self):
        self.set_up()
        self.live.await_end(1)
        self.live.ask("snapshot")
        noted = SHOT.replace('"spp": 4,', '"spp": 4,  // For now.')
        self.live.await_end(self.edit_file(noted.replace('"fov": 40', '"fov": 50')))
        self.live.ask("restore", snapshot=1)
        self.live.ask("save")
        self.assertEqual(self.file.read_text(), noted)

    def test_going_back_to_a_snapshot_or_past_a_save_outlasts_a_save_in_the_editor(self):
        self.set_up()
        self.live.await_end(1)
        self.live.ask("snapshot")
        for spp, go_back in ((2, {"route": "restore", "snapshot": 1}), (3, {"route": "undo"})):
            self.live.change(camera={"fov": 50})
            self.live.ask("save")
            self.live.ask(**go_back)
            self.live.await_end(self.edit_file(SHOT.replace('"fov": 40', '"fov": 50').replace('"spp": 4', f'"spp": {spp}')))
            self.live.ask("save")
            self.assertEqual(self.file.read_text(), SHOT.replace('"spp": 4', f'"spp": {spp}'))

    def test_changes_that_cannot_stay_are_rescued_and_replace_no_earlier_ones(self):
        self.set_up()
        earlier = self.write("shots/shot.unsaved.json", "of the last session")
        self.live.change(camera={"fov": 31}, lights={"0": {"exposure": 2.5}})
        state = self.live.await_end(self.edit_file(SHOT.replace('"spot"', '"point"')))
        self.assertEqual(state["changes"], {"camera": {"fov": 31}})
        self.assertIn("2.5", (self.folder / "shots/shot.unsaved-2.json").read_text())
        self.assertIn("shot.unsaved-2.json", state["notice"])
        self.live.process.send_signal(signal.SIGINT)
        self.live.process.wait()
        self.assertIn('"fov": 31', (self.folder / "shots/shot.unsaved-3.json").read_text())
        self.assertEqual(earlier.read_text(), "of the last session")

    def test_only_its_own_page_may_ask_and_only_for_its_own_folder(self):
        self.set_up(secure=True)
        live = self.live
        secret, port = {"Ferry-Secret": live.secret}, live.address.split(":")[1]
        change = {"changes": {"camera": {"fov": 9}}}
        for headers in (
            {},
            {"Ferry-Secret": 64 * "0"},
            secret | {"Origin": "http://elsewhere.example"},
            secret | {"Origin": "http://127.0.0.1:1"},
            secret
            | {"Host": f"rebound.example:{port}", "Origin": f"http://rebound.example:{port}"},
        ):
            self.assertEqual(live.exchange("change", change, headers)[0].status, 403, headers)
        self.assertEqual(live.ask("state")["edit"], 1)
        with self.assertRaises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.2", port))

        for name in ("../out.json", "/tmp/out.json", ".hidden.json", "out.sh", "shot.json"):
            with self.assertRaises(Refusal):
                live.ask("save", name=name)
        for route, request in (
            ("change", {"changes": {"lights": {"1": {"image": "/etc/passwd"}}}}),
            ("region", {"region": [0, 0, 401, 9]}),
            ("region", {"region": "all"}),
            ("pick", {"x": 400, "y": -1}),
            ("restore", {"snapshot": 7}),
        ):
            with self.assertRaises(Refusal):
                live.ask(route, **request)
        live.ask("save", name="copy.json")
        self.assertEqual(sorted(os.listdir(self.folder / "shots")), ["copy.json", "shot.json"])
        self.assert_ends_as_the_file(1)

    def assert_shows_as_a_png(self, flags, within):
        shot = SHOT.replace('"spp"', '"color_space": "acescg", "spp"')
        self.set_up(shot=shot.replace('"intensity": 20', '"intensity": [900, 90, 9]'), flags=flags)
        self.live.await_end(1)
        shown = numpy.frombuffer(self.live.picture()[1], numpy.uint8).reshape(200, 400, 4)
        self.ferry("render", "baked", "--shot", self.file, *flags, "-o", "reference.png")
        errors = abs(shown[:, :, :3] - read_png(self.folder / "reference.png"))
        self.assertLessEqual(errors.max(), within)
        self.assertLess(errors.mean(), 0.2)

    def test_the_picture_follows_the_shots_colour_space(self):
        self.assert_shows_as_a_png((), within=0)

    def test_the_picture_goes_through_an_ocio_view(self):
        self.wheel_python("colour")
        self.assert_shows_as_a_png(("--ocio-display", "sRGB - Display"), within=3)


class Farm(LiveTest):
    processors = 4

    def worker_files(self):
        """The copies of etcd's records are meant to outlast their jobs, and have a bound of their own."""
        folders = [worker["data_dir"] for worker in self.farm.processes("worker")]
        walked = (step for folder in folders for step in os.walk(folder))
        return sum(len(files) for path, _, files in walked if os.path.basename(path) != "records")

    def bytes_of_records(self):
        """Those of `history`, which lists the last few changes, and those of all the others."""
        everything = {"key": encode(b"/ferry/data/"), "range_end": encode(b"/ferry/data0")}
        found = wait_until(lambda: ask(self.farm.processes("etcd")[0], "kv/range", **everything), "the records")
        sizes = {base64.b64decode(kv["key"]): len(base64.b64decode(kv.get("value", ""))) for kv in found["kvs"]}
        return sizes.pop(b"/ferry/data/history"), sum(sizes.values())

    def test_thousands_of_edits_leave_the_farm_as_it_was(self):
        self.set_up(shot=SHOT.replace("[400, 200]", "[32, 32]"))
        self.live.await_end(1)
        wait_until(lambda: self.status()["room"]["jobs"] == 1, "the coarse job to expire")
        (_, before), files = self.bytes_of_records(), self.worker_files()
        for burst in range(100):
            for step in range(30):
                edit = self.live.change(camera={"position": [burst / 100, 1, 5 + step / 100]})
            self.live.await_picture(edit)
            if burst % 10 == 0:
                farm = self.status()
                self.assertLessEqual(len(farm["jobs"]), 1)
                self.assertLessEqual(farm["room"]["unfinished_jobs"], 1)
        self.live.await_end(edit)
        runs = {"key": encode(b"/ferry/data/numbers/"), "range_end": encode(b"/ferry/data/numbers0")}
        found = wait_until(lambda: ask(self.farm.processes("etcd")[0], "kv/range", **runs), "the numbers")
        jobs = sum(int(base64.b64decode(kv["value"])) for kv in found["kvs"])
        self.assertTrue(100 < jobs < edit, f"{edit} edits made {jobs} jobs")

        wait_until(lambda: self.status()["room"]["jobs"] == 1, "all but the last job to expire", 30)
        farm = self.status()
        self.assertEqual(farm["jobs"], [])
        history, others = self.bytes_of_records()
        self.assertLess(others, before + 100)
        self.assertLess(history, 2000)
        self.assertLess(farm["room"]["record_bytes"], before + 2100)
        wait_until(lambda: self.worker_files() <= files, "their tiles and shots to be deleted", 30)

    def test_a_drag_goes_on_through_the_loss_of_the_leader_and_of_a_worker(self):
        self.set_up(workers=3)
        self.live.await_picture(1)
        stop = threading.Event()

        def drag():
            for step in range(10**9):
                self.live.change(camera={"position": [step / 1000, 1, 5]})
                if stop.wait(0.02):
                    return

        dragging = threading.Thread(target=drag)
        dragging.start()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(dragging.join)
            cleanup.callback(stop.set)
            for victim in (self.farm.leader()[0], self.farm.processes("worker")[0]):
                self.farm.kill(victim)
                self.live.await_picture(self.live.ask("state")["edit"] + 1)
        edit = self.live.ask("save")["edit"]
        self.assert_ends_as_the_file(edit)
        wait_until(lambda: self.status()["room"]["jobs"] == 1, "all but the last job to expire", 30)


class Ending(LiveTest):
    def end_after(self, fault):
        """Returns the endless job, and what the command said."""
        self.set_up(shot=SHOT.replace('"spp": 4', '"spp": 65536'), stderr=subprocess.PIPE)
        job = self.live.await_state(lambda state: state["progress"]["done"] > 0)["progress"]["job"]
        fault()
        self.live.process.send_signal(signal.SIGTERM)
        return job, self.live.process.stderr.read()

    def test_a_job_that_expires_while_it_sleeps_is_submitted_again(self):
        self.set_up(shot=SHOT.replace('"spp": 4', '"spp": 65536'))
        job = self.live.await_state(lambda state: state["progress"]["done"] > 0)["progress"]["job"]
        self.live.process.send_signal(signal.SIGSTOP)
        self.give_coordinators("--keep-images", 1)
        self.ferry("cancel", job)
        wait_until(lambda: "expired" in self.ferry("status", job, expect=None).stderr, "the job to expire")
        self.live.process.send_signal(signal.SIGCONT)
        state = self.live.await_state(lambda state: state["progress"]["job"] not in (0, job) or state["progress"]["is_over"])
        self.assertNotIn(state["progress"]["job"], (0, job))

    def test_its_job_is_cancelled_through_an_election(self):
        job, said = self.end_after(lambda: self.farm.kill(self.farm.leader()[0]))
        # On a machine that is busy enough, the election outlasts the command's patience.
        if f"`ferry cancel {job}`" not in said:
            self.assertEqual(self.status(job)["state"], "cancelled")

    def test_a_warning_that_cannot_be_printed_loses_no_change(self):
        self.set_up(stderr=subprocess.PIPE)
        self.live.change(camera={"fov": 31})
        self.live.process.stderr.close()
        self.live.process.stderr = None
        self.edit_file("{")
        self.live.await_state(lambda state: state["file_error"])
        self.live.await_end(self.edit_file(SHOT))
        self.live.process.send_signal(signal.SIGTERM)
        self.assertEqual(self.live.process.wait(), -signal.SIGTERM)
        self.assertIn('"fov": 31', (self.folder / "shots/shot.unsaved.json").read_text())

    def test_it_names_the_job_that_a_silent_farm_keeps(self):
        job, said = self.end_after(lambda: [self.farm.kill(one) for one in self.farm.processes("coordinator")])
        self.assertIn(f"`ferry cancel {job}`", said)


class Page(LiveTest):
    processors = 4

    def open_page(self):
        """The window is of such a size that a pixel of the frame is one of the screen."""
        self.browser = browser = self.enterContext(Browser(self.folder))
        self.addCleanup(lambda: self.assertEqual(browser.faults(), []))
        browser.driver.get(self.live.url)
        browser.await_frame()
        browser.run(
            "document.querySelector('.frame').style.cssText = 'flex: none; width: 424px; height: 224px'"
        )
        wait_until(lambda: browser.picture().shape == (200, 400, 3), "the frame at its own size")

    def at(self, x, y):
        """Begins some actions at a pixel of the frame."""
        canvas = self.browser.find("#overlay")
        return ActionChains(self.browser.driver, 20).move_to_element_with_offset(
            canvas, x - 200, y - 100
        )

    def act(self, actions, changes=lambda state: True):
        """Returns the state once they have made an edit, and its last picture has been drawn."""
        edit = self.live.ask("state")["edit"]
        actions.perform()
        self.live.await_state(lambda state: state["edit"] > edit and changes(state))
        state = self.live.await_end(edit + 1)
        self.browser.find(f"footer[data-edit='{state['edit']}'][aria-busy=false]")
        return state

    def type(self, keys):
        ActionChains(self.browser.driver).send_keys(keys).perform()

    def rendered(self, *options):
        self.ferry("render", "baked", "--shot", self.file, *options, "-o", "reference.png")
        return read_png(self.folder / "reference.png")

    def save(self):
        ActionChains(self.browser.driver).key_down(Keys.CONTROL).send_keys("s").key_up(
            Keys.CONTROL
        ).perform()
        self.live.await_state(lambda state: not state["unsaved"])
        return json.loads(self.file.read_text().partition("\n")[2])

    def await_picture(self, expected, what, within=0):
        self.assertGreater(expected.std(), 5, "the test's picture is blank")
        wait_until(lambda: abs(self.browser.picture() - expected).max() <= within, what, 60)

    def test_a_picked_position_keeps_its_detail_far_from_zero(self):
        far = SHOT.replace("[0, 1, 5]", "[432143.5, 1, 5]").replace('"look_at": [0,', '"look_at": [432143.5,')
        self.set_up(shot=far, scene=SCENE.replace("WorldBegin", "WorldBegin Translate 432143.5 0 0"))
        self.open_page()
        self.at(200, 100).click().perform()
        self.browser.await_text("#pick", "432143.")

    def test_the_camera_and_the_lights_go_where_the_pointer_says(self):
        self.set_up()
        self.open_page()
        self.await_picture(self.rendered(), "the first picture")

        # The wall is 6 from the lens, where a pixel is 12 tan(20 degrees) / 200 across.
        wall, size = self.live.ask("pick", x=220, y=80), 0.06 * numpy.tan(numpy.radians(20))
        numpy.testing.assert_allclose(
            wall["position"], (20.5 * size, 1 + 19.5 * size, -1), atol=1e-3
        )
        self.assertIsNone(self.live.ask("pick", x=5, y=5))
        self.at(220, 80).click().perform()
        self.browser.await_text("#pick", "wall")

        self.type("]a")
        key = self.act(self.at(220, 80).click())["changes"]["lights"]["0"]
        toward = numpy.subtract(wall["position"], (2, 3, 2))
        numpy.testing.assert_allclose(
            key["direction"], toward / numpy.linalg.norm(toward), atol=0.01
        )
        self.type("h")
        key = self.act(self.at(220, 80).click())["changes"]["lights"]["0"]
        mirrored = numpy.subtract(wall["position"], (0, 1, 5)) * (1, 1, -1)
        numpy.testing.assert_allclose(
            key["direction"], -mirrored / numpy.linalg.norm(mirrored), atol=0.01
        )

        # What the camera looks at is 5 away, and follows the pointer.
        self.type("c")
        pan = self.at(200, 100).key_down(Keys.SHIFT).click_and_hold().move_by_offset(30, 0)
        camera = self.act(pan.release().key_up(Keys.SHIFT))["shot"]["camera"]
        numpy.testing.assert_allclose(camera["look_at"], (-25 * size, 1, 0), atol=1e-3)
        orbit = self.at(200, 100).click_and_hold().move_by_offset(60, 40).release()
        offset = numpy.subtract(self.act(orbit)["shot"]["camera"]["position"], camera["look_at"])
        self.assertAlmostEqual(numpy.linalg.norm(offset), 5, 2)
        self.assertTrue(offset[0] < -1 and offset[1] > 0.5, offset)
        wheel = ActionChains(self.browser.driver).scroll_from_origin(
            ScrollOrigin.from_element(self.browser.find("#overlay")), 0, -200
        )
        nearer = numpy.subtract(self.act(wheel)["shot"]["camera"]["position"], camera["look_at"])
        self.assertLess(numpy.linalg.norm(nearer), 4.5)

        self.browser.press("Undo")
        self.live.await_state(
            lambda state: numpy.allclose(
                state["shot"]["camera"]["position"], offset + camera["look_at"]
            )
        )
        self.assertEqual(self.save()["lights"][0]["direction"], key["direction"])
        self.await_picture(self.rendered(), "the picture of what was saved")

    def test_the_mixer_needs_no_farm_and_a_snapshot_a_wipe_and_a_region_show_what_they_say(self):
        self.set_up()
        self.open_page()
        first = self.rendered()
        self.type("s")
        self.browser.find("#snapshot-1")

        # The old picture is mixed anew, so it has the old noise.
        self.reference("baked", "--shot", self.file, "--aovs", "light_groups")
        layers = read_exr(self.folder / "reference.exr")
        workers = self.farm.processes("worker")
        for worker in workers:
            self.farm.signal(worker, signal.SIGSTOP)
        self.browser.find("[aria-label='Gain of key']").send_keys(20 * Keys.RIGHT)
        self.type("3")
        self.await_picture(tone_mapped(layers, sky=1), "the sky alone", within=1)
        self.type("3")
        self.await_picture(tone_mapped(layers, sky=1, key=4), "a brighter key", within=1)
        for worker in workers:
            self.farm.signal(worker, signal.SIGCONT)
        self.assertEqual(self.save()["groups"], [{"name": "key", "gain": 4}])
        second = self.rendered()
        self.await_picture(second, "the new mix, rendered")

        self.type("s")
        self.browser.find("#snapshot-2")
        self.browser.press("Compare snapshot 1")
        self.at(200, 150).click_and_hold().move_by_offset(100, 0).release().perform()
        self.await_picture(numpy.hstack([first[:, :300], second[:, 300:]]), "the wipe")
        self.type(Keys.ESCAPE)

        self.type("r")
        drag = self.at(150, 40).click_and_hold().move_by_offset(200, 150).release()
        self.assertEqual(self.act(drag)["region"], [150, 40, 350, 190])
        self.live.await_end(self.edit_file(self.file.read_text().replace("0.3}", "0.9}")))
        patched = second.copy()
        patched[40:190, 150:350] = self.rendered("--crop", "150,40,350,190")
        self.await_picture(patched, "the region over the old picture")

        self.type(Keys.ESCAPE)
        self.live.await_state(lambda state: state["region"] is None)
        self.browser.press("Go back to the shot of snapshot 1")
        self.await_picture(first, "the first shot again")
        self.browser.driver.refresh()
        self.browser.await_text("#snapshot-2", "4 spp")
        self.edit_file("{")
        self.browser.await_text("#notices", "shot.json:1:2")

    def test_a_slider_follows_the_file_and_a_steep_camera_orbits_about_the_vertical(self):
        steep = SHOT.replace("[0, 1, 5]", "[2, 6, 2]")
        self.set_up(shot=steep.replace('"up": [0, 1, 0]', '"up": [-5, 4, -5]'))
        self.open_page()
        orbit = self.at(200, 100).click_and_hold().move_by_offset(60, 0).release()
        camera = self.act(orbit)["shot"]["camera"]
        self.assertEqual((camera["up"], camera["position"][1]), ([0, 1, 0], 6))

        # A drag that ends where it began has "input" events, and no "change".
        slider = self.browser.find("[aria-label='Gain of key']")
        for stops in (1, 0):
            script = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
            self.browser.run(script, slider, stops)
            self.live.await_state(
                lambda state: state["changes"].get("groups") == {"key": {"gain": 2**stops}}
            )
        self.edit_file(SHOT.replace('"spp"', '"groups": [{"name": "key", "gain": 8}], "spp"'))
        wait_until(lambda: slider.get_property("value") == "3", "the slider to follow the file")


def tone_mapped(image, **gains):
    """The sum of some groups' layers, as the 8-bit sRGB of docs/pictures.md."""
    layer = lambda group: numpy.stack(
        [image[f"light_{group}.{c}"] for c in "RGB"], axis=-1
    )  # noqa: E731
    light = sum(gain * layer(group).astype(float) for group, gain in gains.items())
    curve = 0.18 * ((0.92 * light + 0.08 * light.mean(axis=-1, keepdims=True)) / 0.18) ** 1.4
    film = curve / (curve + 0.82)
    shown = ((film - 0.08 * film.mean(axis=-1, keepdims=True)) / 0.92).clip(0, 1)
    return numpy.rint(
        255 * numpy.where(shown <= 0.0031308, 12.92 * shown, 1.055 * shown ** (1 / 2.4) - 0.055)
    )
