"""The farm's page with what a studio has: a store in S3, and frames of 4K."""

import os
import unittest.mock

from selenium.webdriver import ActionChains

from browser import read_png
from harness import read_exr
from local_farm import wait_until
from s3_server import S3Server
from test_web_page import ENDLESS, SMALL, PageTest


class OnS3(PageTest):
    def test_it_tells_of_dead_workers_and_a_dead_store_and_then_shows_a_stored_image(self):
        s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, s3.environment))
        self.set_up(2, store=s3.location())
        done = self.finished_job(*SMALL)
        self.ferry("wait", done, "-o", "waited.png")
        job = self.detach("harbor", *ENDLESS)
        self.await_status(job, lambda status: status["progress"] > 0, "some samples")
        browser = self.browser
        browser.open(self.url, f"jobs/{job}")
        browser.await_text("#summary", "2 of 2 workers up")
        self.assertEqual((browser.texts(".badge"), browser.texts("#store")), (["running"], [""]))

        def looks_at(path):
            return browser.run(f"return performance.getEntriesByName(location.origin + '{path}').length")

        browser.run("performance.setResourceTimingBufferSize(1e6); performance.clearResourceTimings()")
        wait_until(lambda: looks_at("/v1/farm") >= 2, "two looks at the farm")
        self.assertLess(looks_at(f"/v1/jobs/{job}"), 10, "the header falls behind the job")
        self.farm.destroy(*self.farm.processes("worker"))
        browser.await_text("#summary", "0 of 2 workers up")
        browser.await_text(".badge", "waiting")
        wait_until(lambda: browser.texts("aside .reason") == ["No worker is up"], "the reason")

        s3.kill()
        browser.await_text("#store", f"The store at {s3.location()} is in trouble")
        browser.open(self.url, f"jobs/{done}")
        browser.await_text("#holdup", "store")
        s3.start()
        wait_until(lambda: browser.texts("#store") == [""], "the warning to go")
        browser.press("1:1")
        self.assert_shows(read_png(self.folder / "waited.png"))
        browser.press("Download EXR")
        self.assert_same_image(self.await_download(done), "waited.exr")


class At4K(PageTest):
    processors = 4

    def test_a_whole_frame_is_shown_and_its_middle_and_its_download_are_exact(self):
        self.set_up(4, memory="256MB", replicas="on")
        job = self.finished_job("--shot", "waterfront", "--resolution", "3840x2160", "--spp", 1, "--bounces", 1)
        self.ferry("wait", job, "-o", "waited.png")
        browser = self.browser
        browser.open(self.url, f"jobs/{job}")
        browser.await_frame()
        browser.await_text("footer", "8,160 tiles in view, at 1 spp")
        browser.press("1:1")
        browser.await_frame()
        height, width, _ = browser.picture().shape
        top, left = (2160 - height) // 2, (3840 - width) // 2
        self.assert_shows(read_png(self.folder / "waited.png")[top : top + height, left : left + width])

        ActionChains(browser.driver).move_to_element(browser.find("canvas")).perform()
        browser.await_text("footer .dim", "1 spp · ")
        place, _, values = browser.texts("footer .dim")[0].split(" · ")
        x, y = map(int, place.split(", "))
        for shown, exact in zip(values.split(), read_exr(self.folder / "waited.exr").rgb[y, x], strict=True):
            self.assertAlmostEqual(float(shown), exact, delta=0.004 * exact)
        browser.press("Download EXR")
        self.assert_same_image(self.await_download(job), "waited.exr")
