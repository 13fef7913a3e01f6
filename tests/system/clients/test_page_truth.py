"""The farm's page shows what is so, and does what was clicked."""

import json
import re

from selenium.webdriver import ActionChains

from harness import read_exr
from local_farm import wait_until
from test_web_page import ENDLESS, SMALL, PageTest

# It fills the view, 252.17 from the camera.
WALL = """Camera "perspective" "float fov" 10
WorldBegin
MakeNamedMaterial "{0}" "string type" "diffuse"
NamedMaterial "{0}"
Shape "trianglemesh" "point3 P" [-900 -900 252.17  900 -900 252.17  0 900 252.17] "integer indices" [0 1 2]
"""


class Values(PageTest):
    def submit_wall(self, name):
        frame = "--resolution", "64x64", "--spp", 1, "--aovs", "depth,motion,cryptomatte", "--supersede"
        job = self.detach(self.write("wall.pbrt", WALL.format(name)), *frame)
        self.ferry("wait", job)
        return job

    def open_wall(self, layer):
        self.set_up(1)
        self.browser.open(self.url, f"jobs/{self.submit_wall('brick')}")
        self.browser.choose(layer)

    def under_the_pointer(self):
        self.browser.await_frame()
        ActionChains(self.browser.driver).move_to_element(self.browser.find("canvas")).perform()
        self.browser.await_text("footer", "1 spp · ")
        return self.browser.texts("footer")[0].rpartition(" · ")[2].split()[0]

    def test_a_value_has_the_digits_that_are_good(self):
        self.open_wall("depth")
        depth = float(self.under_the_pointer())
        self.assertAlmostEqual(depth / 252.17, 1, delta=0.004)
        self.browser.choose("motion")
        self.browser.await_text("footer", "1 spp · 0 0 0")

    def test_objects_that_share_a_pixel_are_named_with_their_shares(self):
        self.set_up(1)
        half = WALL.format("stone").partition("WorldBegin")[2].replace("-900 -900 252.17  900 -900 252.17  0 900 252.17", "0 -99 99  99 0 99  0 99 99")
        job = self.detach(self.write("two.pbrt", WALL.format("brick") + half), "--resolution", "1x1", "--spp", 16, "--aovs", "cryptomatte")
        self.ferry("wait", job, "-o", "two.exr")
        image = read_exr(self.folder / "two.exr")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.choose("cryptomatte")
        self.browser.await_frame()
        ActionChains(self.browser.driver).move_to_element(self.browser.find("canvas")).perform()
        self.browser.await_text("footer", "%")
        shown = dict(re.findall(r"(\w+) (\d+)%", self.browser.texts("footer")[0]))
        self.assertEqual(set(shown), {"brick", "stone"})
        self.assertEqual(list(map(int, shown.values())), [int(100 * image[f"CryptoObject00.{letter}"][0, 0]) for letter in "GA"])

    def test_each_cryptomatte_has_its_own_names(self):
        self.set_up(1)
        wall = self.write("wall.pbrt", WALL.format("brick"))
        job = self.detach(wall, "--resolution", "1x1", "--spp", 1, "--aovs", "cryptomatte,cryptomatte_material")
        self.ferry("wait", job)
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.choose("cryptomatte_material")
        self.browser.await_frame()
        wait_until(lambda: self.under_the_pointer() == "brick", "the material's name")

    def test_objects_have_the_names_of_the_new_try(self):
        self.open_wall("cryptomatte")
        wait_until(lambda: self.under_the_pointer() == "brick", "the first name")
        self.browser.await_text("h1", f"Job {self.submit_wall('stone')}")
        wait_until(lambda: self.under_the_pointer() == "stone", "the new name")
        ActionChains(self.browser.driver).send_keys("x").perform()
        wait_until(lambda: self.under_the_pointer() == "brick", "the name in the previous try")


class Farm(PageTest):
    def paused_job(self, *frame):
        job = self.detach("harbor", *frame)
        self.ferry("pause", job)
        return job

    def stored_job_with_no_workers(self):
        self.set_up(1, store=self.folder / "store")
        job = self.finished_job(*SMALL)
        self.farm.destroy(*self.farm.processes("worker"))
        wait_until(lambda: not self.status()["workers"][0]["up"], "the worker to be down")
        return job

    def places(self, jobs):
        script = "return document.querySelector(`#job-${arguments[0]}`).getBoundingClientRect().top"
        return [self.browser.run(script, job) for job in jobs]

    def test_an_image_with_one_copy_is_said_to_have_one_everywhere(self):
        self.set_up(2)
        job = self.finished_job(*SMALL)
        self.assertEqual(self.status(job)["copies"], 2)
        self.assertNotIn("warning", self.ferry("wait", job).stderr)
        self.farm.kill(self.farm.processes("worker")[0])
        self.assertEqual(self.await_status(job, lambda status: status["short_of_copies"], "the loss")["copies"], 1)

        for command in [("status",), ("status", job), ("wait", job), ("doctor", "farm")]:
            with self.subTest(command):
                said = self.ferry(*command, expect=None)
                self.assertIn("some tiles have only one copy", said.stdout + said.stderr)
        with self.farm.open(self.url + "/metrics") as answer:
            self.assertIn("\nferry_images_short_of_copies 1\n", answer.read().decode())
        self.browser.open(self.url, "queue")
        self.browser.await_text(f"#job-{job}", "Some tiles have only one copy")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.await_text("aside", "Some tiles have only one copy")

    def test_rows_stay_under_a_resting_pointer(self):
        self.set_up(1)
        jobs = first, second, _ = [self.paused_job(*ENDLESS, "--seed", seed, "--artist", "bob") for seed in range(3)]
        browser = self.browser
        browser.open(self.url, "queue")
        ActionChains(browser.driver).click(browser.find(f"#job-{second} [title='Raise priority']")).perform()
        browser.await_text(f"#job-{second} .choice span", "1")
        places = self.places(jobs)
        self.ferry("cancel", first)
        newcomer = self.paused_job(*ENDLESS, "--artist", "ann")
        browser.await_text(f"#job-{first} .badge", "cancelled")
        browser.await_text(f"section:has(#job-{newcomer}) h2", "ann")
        browser.run("import('/page/api.js').then((api) => api.complain(new api.Refusal({message: 'no'})))")
        browser.await_text("#refusal", "no")
        self.assertEqual(self.places(jobs), places)
        ActionChains(browser.driver).click().perform()
        browser.await_text(f"#job-{second} .choice span", "2")

        ActionChains(browser.driver).move_to_element(browser.find("h1")).perform()
        wait_until(lambda: browser.texts("td.number") == list(map(str, (newcomer, *jobs[1:], first))), "the usual order")

    def test_the_job_that_ended_last_is_first_among_the_ended(self):
        self.set_up(1)
        long = self.paused_job(*ENDLESS)
        quick = [self.finished_job(*SMALL, "--seed", seed) for seed in range(3)]
        self.ferry("cancel", long)
        self.browser.open(self.url, "queue")
        self.browser.await_text("main", "1 older job")
        self.assertEqual(self.browser.texts("td.number"), list(map(str, (long, quick[2], quick[1]))))

    def test_clicks_take_effect_though_their_view_is_left(self):
        self.set_up(1)
        job = self.paused_job(*ENDLESS)
        browser = self.browser
        browser.open(self.url, "queue")
        browser.block(f"*/v1/jobs/{job}")
        for _ in range(3):
            browser.press("Raise priority")
        may_close = "return dispatchEvent(new Event('beforeunload', {cancelable: true}))"
        could_close = browser.run(may_close)
        browser.find("nav a[href='#/workers']").click()
        browser.await_text("h1", "Workers")
        browser.block()
        self.await_status(job, lambda status: status["priority"] == 3, "all three clicks")
        self.assertFalse(could_close)
        wait_until(lambda: browser.run(may_close), "the tab to be free to close")

    def test_quick_clicks_on_two_jobs_in_turn_all_count(self):
        self.set_up(1)
        jobs = [self.paused_job(*ENDLESS, "--seed", seed) for seed in range(2)]
        browser = self.browser
        browser.open(self.url, "queue")
        browser.block("*/v1/jobs/*")
        for job in 2 * jobs:
            browser.press("Raise priority", f"#job-{job}")
        browser.block()
        wait_until(lambda: browser.run("return dispatchEvent(new Event('beforeunload', {cancelable: true}))"), "the answers")
        self.assertEqual([self.status(job)["priority"] for job in jobs], [2, 2])

    def test_a_scene_in_the_store_is_not_lost(self):
        self.stored_job_with_no_workers()
        self.browser.open(self.url, "regions")
        self.browser.await_text("dt", "Regions")
        figures = dict(zip(self.browser.texts("dt"), self.browser.texts("dd")))
        self.assertEqual(figures["Lost (in red)"], "0")
        self.assertEqual(figures["In the store only"], figures["Regions"])
        self.assertFalse((self.browser.picture() == (0xFF, 0x2D, 0x2D)).all(axis=-1).any())

    def test_it_says_why_an_image_cannot_come(self):
        job = self.stored_job_with_no_workers()
        store, away = self.folder / "store", self.folder / "away"
        store.rename(away)
        browser = self.browser
        browser.open(self.url, f"jobs/{job}")
        browser.press("Download EXR")
        for place in ("#holdup", "footer", "#download"):
            browser.await_text(place, "store")
        away.rename(store)
        browser.await_frame()
        self.assertEqual(browser.texts("#holdup"), [""])
        self.assert_same_image(self.await_download(job), "waited.exr")

    def test_it_gives_no_reason_once_the_view_lacks_nothing(self):
        self.set_up(1)
        job = self.finished_job("--shot", "waterfront", "--resolution", "2400x32", "--spp", 1)
        browser = self.browser
        browser.open(self.url, f"jobs/{job}")
        browser.await_frame()
        browser.run("""
            const ask = window.fetch;
            const refusal = JSON.stringify({status: 'UNAVAILABLE', message: 'the store is away'});
            window.fetch = async (url, options) => /proofs/.test(url) ? new Response(refusal, {status: 503}) : ask(url, options);""")
        browser.press("1:1")
        browser.await_text("#holdup", "the store is away")
        browser.press("Fit")
        browser.await_frame()
        self.assertEqual(browser.texts("#holdup"), [""])

    def test_a_refusal_is_shown_and_its_time_to_wait_is_kept(self):
        self.set_up(1)
        job = self.finished_job(*SMALL)
        browser = self.browser
        browser.open(self.url, "workers")
        browser.run("""
            const ask = window.fetch;
            const refusal = JSON.stringify({status: 'REFUSED_FOR_NOW', message: 'not now', retry_after_seconds: 3600});
            window.refused = window.looks = 0;
            window.fetch = async (url, options) => {
              window.looks += /jobs\\/\\d+$/.test(url);
              if (!/proofs|bands/.test(url)) return ask(url, options);
              ++window.refused;
              return new Response(refusal, {status: 429});
            };""")
        browser.open(self.url, f"jobs/{job}")
        browser.press("Download EXR")
        browser.await_text("#holdup", "not now")
        browser.await_text("#download", "not now")
        refused, looks = browser.run("return [refused, looks]")
        wait_until(lambda: browser.run("return looks") > looks + 2, "three more looks at the job")
        self.assertEqual(browser.run("return refused"), refused)


class Downloads(PageTest):
    def test_there_is_room_to_download_a_4k_frame_with_every_layer(self):
        self.set_up(2, memory="512MB")
        lights = [{"type": "point", "position": [i, 900, 0], "intensity": 1e6, "group": f"g{i}"} for i in range(8)]
        self.write("shot.json", json.dumps({"resolution": [3840, 36], "spp": 1, "bounces": 1, "lights": lights}))
        job = self.finished_job("--shot", "shot.json", "--aovs", "light_groups,direct_*,indirect_*,transmission_*,cryptomatte")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.press("Download EXR")
        download = self.await_download(job)
        self.ferry("preview", job, "-o", "whole.exr")
        self.assertTrue(download.read_bytes() == (self.folder / "whole.exr").read_bytes())

    def test_a_deep_download_is_the_file_of_ferry_wait(self):
        self.set_up(2)
        job = self.finished_job("--resolution", "70x40", "--spp", 4, "--aovs", "deep,cryptomatte")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.press("Download deep EXR")
        self.assertTrue(self.await_download(f"{job}.deep").read_bytes() == (self.folder / "waited.deep.exr").read_bytes())

    def ask_for_the_denoised(self, *frame):
        job = self.finished_job(*frame, "--denoise")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.press("Download denoised EXR")
        return job

    def test_a_denoised_download_is_the_file_of_ferry_wait(self):
        self.wheel_python("denoiser")
        self.set_up(2, memory="512MB")
        job = self.ask_for_the_denoised("--resolution", "70x40", "--spp", 2, "--aovs", "cryptomatte")
        self.ferry("wait", job, "--denoise", "-o", "waited.exr")
        self.assert_same_image(self.await_download(f"{job}-denoised"), "waited.exr")

        # It has two blocks, and the page is told that the first worker that it asks has failed.
        self.browser.run("""
            const ask = window.fetch;
            let failed;
            window.fetch = async (url, options) => {
              const worker = /denoise$/.test(url) && JSON.parse(options.body).worker;
              if (!worker || worker !== (failed ??= worker)) return ask(url, options);
              return new Response(JSON.stringify({status: 'FAILED', message: 'no answer'}), {status: 500});
            };""")
        self.write("shot.json", json.dumps({"resolution": [300, 80], "crop": [5, 9, 290, 70], "spp": 2, "half_floats": True}))
        job = self.ask_for_the_denoised("--shot", "shot.json")
        self.ferry("wait", job, "--denoise", "-o", "waited.exr")
        got, waited = read_exr(self.await_download(f"{job}-denoised")), read_exr(self.folder / "waited.exr")
        self.assertEqual(list(got.channels), list(waited.channels))
        for name in waited.channels:
            error = abs(got[name] - waited[name]).mean()
            self.assertLessEqual(error, 0.01 * waited[name].mean() if name.startswith("denoised") else 0, name)

    def test_so_is_one_with_half_floats_in_acescg(self):
        self.wheel_python("denoiser")
        self.set_up(2, memory="512MB")
        # It is cut into smaller blocks than the largest, so that each worker has one.
        self.write("shot.json", json.dumps({"resolution": [300, 80], "spp": 2, "half_floats": True, "color_space": "acescg"}))
        job = self.ask_for_the_denoised("--shot", "shot.json")
        self.ferry("wait", job, "--denoise", "-o", "waited.exr")
        self.assert_same_image(self.await_download(f"{job}-denoised"), "waited.exr")

    def test_the_page_says_if_no_worker_can_denoise(self):
        self.set_up(1)
        job = self.ask_for_the_denoised(*SMALL)
        self.browser.await_text("#refusal", f"ferry wait {job} --denoise")
