"""The pages know a light or a job by what it is, and not by where it stands in a list."""

import json
import shutil
import signal

from selenium.webdriver import ActionChains, Keys

from browser import Browser
from live_session import Refusal
from local_farm import wait_until
from test_live import SHOT, LiveTest
from test_web_page import ENDLESS, PageTest

FILL = '{"type": "point", "name": "fill", "position": [0, 2, 2], "intensity": 1},\n    '


def with_fill(text):
    return text.replace('{"type": "spot"', FILL + '{"type": "spot"')


class Live(LiveTest):
    def save_in_the_editor(self, text):
        edit = self.edit_file(text)
        return self.live.await_state(lambda state: state["edit"] >= edit, seconds=30)

    def test_a_snapshot_of_many_lights_comes_back_and_keeps_a_later_edit(self):
        lamp = '{"type": "point", "name": "lamp", "position": [%d, 3, 0], "intensity": 0.01}, // %d\n    '
        lamps = "".join(lamp % (number, number) for number in range(3000))
        shot = SHOT.replace('{"type": "environment"', lamps + '{"type": "environment"')
        self.set_up(shot=shot)
        self.live.await_picture(1)
        self.live.ask("snapshot")
        self.save_in_the_editor(with_fill(shot))
        self.live.ask("restore", snapshot=1)
        self.save_in_the_editor(with_fill(shot).replace('"spp"', '"bounces": 5, "spp"'))
        self.live.ask("save")
        self.assertEqual(self.file.read_text(), shot.replace('"spp"', '"bounces": 5, "spp"'))

    def test_undo_outlasts_a_save_in_the_editor_and_brings_back_what_it_overruled(self):
        def shown(state):
            return state["shot"]["spp"], state["shot"]["camera"]["fov"], state["shot"]["camera"]["exposure"]

        self.set_up()
        self.live.change(camera={"exposure": 2})
        self.live.change(camera={"fov": 30})
        state = self.save_in_the_editor(SHOT.replace('"spp": 4', '"spp": 5'))
        self.assertEqual((shown(state), state["notice"]), ((5, 30, 2), ""))
        state = self.save_in_the_editor(SHOT.replace('"spp": 4', '"spp": 6').replace('"fov": 40', '"fov": 50'))
        self.assertEqual(shown(state), (6, 50, 2))
        self.assertIn("Undo brings them back", state["notice"])
        self.assertEqual([shown(self.live.ask("undo")) for _ in range(3)], [(6, 30, 2), (6, 50, 2), (6, 50, 1)])

    def test_taking_a_change_back_gives_the_value_of_the_file_as_it_is_now(self):
        self.set_up()
        self.live.change(camera={"fov": 29.5}, lights={"0": {"exposure": 2}}, groups={"sky": {"gain": 3}})
        self.live.ask("save")
        saved = self.file.read_text()
        self.assertEqual(self.live.ask("undo")["shot"]["camera"]["fov"], 40)
        self.live.change(camera={"fov": None})
        state = self.live.ask("state")
        self.assertEqual((state["shot"]["camera"]["fov"], state["unsaved"]), (29.5, True))
        self.live.change(lights={"0": {"exposure": None}}, groups={"sky": {"gain": None}})
        self.live.ask("save")
        self.assertEqual(*(json.loads(text.split("\n", 1)[1]) for text in (self.file.read_text(), saved)))

    def test_the_chosen_light_stays_chosen_when_another_is_put_above_it(self):
        self.set_up()
        browser = self.enterContext(Browser(self.folder))
        browser.driver.get(self.live.url)
        browser.await_frame()
        browser.find(".item").click()
        self.save_in_the_editor(with_fill(SHOT))
        browser.await_text("#mixer", "fill")
        browser.find("[aria-label='Light exposure']").send_keys(Keys.ARROW_RIGHT)
        state = self.live.await_state(lambda state: state["changes"], seconds=30)
        self.assertEqual(state["changes"], {"lights": {"1": {"exposure": 0.1}}})
        self.save_in_the_editor(SHOT.replace('"name": "key"', '"name": "other"'))
        with self.assertRaisesRegex(Refusal, "no longer in the shot"):
            self.live.change(lights_by_id={"1": {"exposure": 1}})

    def test_a_file_needs_its_folder_and_changes_outlast_it(self):
        self.set_up()
        self.assert_fails(("live", "baked", "--shot", "nowhere/new.json"), "there is no folder", "nowhere")
        self.live.change(camera={"fov": 30})
        shutil.rmtree(self.file.parent)  # The hidden file of unsaved changes goes with it.
        self.live.process.send_signal(signal.SIGINT)
        self.live.process.wait()
        self.assertIn('"fov": 30', self.file.with_name("shot.unsaved.json").read_text())


class Queue(PageTest):
    def test_a_button_acts_on_its_own_job_though_the_rows_move(self):
        self.set_up(2)
        jobs = [self.detach("harbor", *ENDLESS, "--seed", seed) for seed in range(5)]
        browser = self.browser
        browser.open(self.url, "queue")
        browser.await_text(f"#job-{jobs[-1]}", "Pause")

        def looks():
            return browser.run("return performance.getEntriesByName(location.origin + '/v1/farm').length")

        def end(job):
            self.ferry("cancel", job)
            browser.run("performance.clearResourceTimings()")
            wait_until(lambda: looks() >= 2, "the page to look at the farm")

        ActionChains(browser.driver).click_and_hold(browser.find(f"#job-{jobs[2]} .pause")).perform()
        end(jobs[0])
        ActionChains(browser.driver).release().perform()
        browser.await_text("main", "It was paused by request")
        self.assertEqual([job for job in jobs if self.status(job)["state"] == "paused"], [jobs[2]])

        browser.run("arguments[0].focus()", browser.find(f"#job-{jobs[3]} [title='Raise priority']"))
        end(jobs[1])
        ActionChains(browser.driver).send_keys(Keys.ENTER).perform()
        raised = wait_until(lambda: [job for job in jobs if self.status(job)["priority"] == 1], "a priority")
        self.assertEqual(raised, [jobs[3]])
