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
        frame = "--resolution", "64x64", "--spp", 1, "--aovs", "depth,cryptomatte", "--supersede"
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
        with self.known_bug("page-rounds-values-coarsely"):
            self.assertAlmostEqual(depth / 252.17, 1, delta=0.004)

    def test_objects_have_the_names_of_the_new_try(self):
        self.open_wall("cryptomatte")
        wait_until(lambda: self.under_the_pointer() == "brick", "the first name")
        self.browser.await_text("h1", f"Job {self.submit_wall('stone')}")
        with self.known_bug("page-keeps-an-old-scenes-names", saying="the new name"):
            wait_until(lambda: self.under_the_pointer() == "stone", "the new name", 3)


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

    def test_rows_stay_under_a_resting_pointer(self):
        self.set_up(1)
        first, second, _ = (self.paused_job(*ENDLESS, "--seed", seed) for seed in range(3))
        self.browser.open(self.url, "queue")
        self.browser.press("Raise priority", f"#job-{second}")
        self.ferry("cancel", first)
        self.browser.await_text(f"#job-{first} .badge", "cancelled")
        top = "return document.querySelector('tbody tr').id"
        with self.known_bug("queue-rows-slide-under-the-pointer"):
            self.assertEqual(self.browser.run(top), f"job-{first}")

    def test_a_scene_in_the_store_is_not_lost(self):
        self.stored_job_with_no_workers()
        self.browser.open(self.url, "regions")
        self.browser.await_text("dt", "Regions")
        figures = dict(zip(self.browser.texts("dt"), self.browser.texts("dd")))
        with self.known_bug("regions-paints-a-stored-scene-lost"):
            self.assertEqual(figures.get("Lost (in red)", "0"), "0")

    def test_it_says_why_an_image_cannot_come(self):
        job = self.stored_job_with_no_workers()
        (self.folder / "store").rename(self.folder / "away")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.await_text("h1", f"Job {job}")
        with self.known_bug("page-hides-why-an-image-cannot-come"):
            wait_until(lambda: re.search("store|worker", str(self.browser.texts("footer, #refusal"))), "the reason", 5)


class Downloads(PageTest):
    def test_there_is_room_to_download_a_4k_frame_with_every_layer(self):
        self.set_up(2, memory="512MB")
        lights = [{"type": "point", "position": [i, 9, 0], "intensity": 1, "group": f"g{i}"} for i in range(8)]
        self.write("shot.json", json.dumps({"resolution": [3840, 32], "spp": 1, "bounces": 0, "lights": lights}))
        job = self.finished_job("--shot", "shot.json", "--aovs", "light_groups,direct_*,indirect_*,transmission_*")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.press("Download EXR")
        wait_until(lambda: (self.folder / f"job-{job}.exr").exists() or any(self.browser.texts("#refusal")), "an answer")
        with self.known_bug("page-cannot-download-a-full-4k-frame"):
            self.assertEqual(self.browser.texts("#refusal"), [""])

    def test_a_download_has_the_denoised_layer_or_the_page_says_otherwise(self):
        self.wheel_python("denoiser")
        self.set_up(1)
        self.ferry("submit", "harbor", *SMALL, "--denoise", "-o", "out.exr")
        [job] = self.job_numbers()
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.press("Download EXR")
        file = self.folder / f"job-{job}.exr"
        wait_until(lambda: file.exists() and file.stat().st_size > 0, "the download")
        seen = [*read_exr(file).channels, *self.browser.texts("aside")]
        with self.known_bug("page-download-lacks-the-denoised-layer"):
            self.assertIn("denoise", " ".join(seen))


class NewLeader(PageTest):
    """A page that is slow, or that meets another election, takes another course, so these need a race."""

    def open_job(self, *frame):
        self.set_up(1)
        job = self.detach("harbor", *frame)
        wait_until(lambda: len(self.api("/v1/farm")["coordinators"]) == 2, "the standby's name")
        self.browser.open(self.url, f"jobs/{job}")
        self.browser.await_text("#summary", "leads")
        self.browser.await_text("h1", f"Job {job}")
        return job

    def await_move(self):
        self.url = self.farm.leader()[1]
        wait_until(lambda: self.browser.driver.current_url.startswith(self.url), "the page to move", 30)

    def test_the_layer_stays(self):
        self.open_job(*SMALL, "--aovs", "depth")
        self.browser.choose("depth")
        self.farm.kill(self.farm.leader()[0])
        with self.known_bug("page-loses-its-view-to-a-new-leader", needs_a_race=True):
            self.await_move()
            self.assertEqual(self.browser.find("select").get_attribute("value"), "depth")

    def test_a_pause_just_after_the_old_ones_death_is_made_or_complained_of(self):
        job = self.open_job(*ENDLESS)
        self.farm.kill(self.farm.leader()[0])
        self.browser.press("Pause")
        with self.known_bug("page-drops-clicks-as-the-leader-dies", needs_a_race=True):
            self.await_move()
            wait_until(lambda: self.status(job)["state"] == "paused" or any(self.browser.texts("#refusal")), "either", 3)
