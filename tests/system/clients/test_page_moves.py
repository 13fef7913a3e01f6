"""What the farm's page takes along when it moves to another coordinator."""

from selenium.webdriver import ActionChains

from local_farm import wait_until
from test_web_page import ENDLESS, SMALL, PageTest


class NewLeader(PageTest):
    def open(self, view):
        """Returns the leader and the standby. The page is at the first, and has heard of the second."""
        leader, self.url = self.farm.leader()
        wait_until(lambda: len(self.api("/v1/farm")["coordinators"]) == 2, "the standby's name")
        self.browser.open(self.url, view)
        self.browser.await_text("#summary", "leads")
        [standby] = (one for one in self.farm.processes("coordinator") if one is not leader)
        return leader, standby

    def await_move(self):
        self.url = self.farm.leader()[1]
        wait_until(lambda: self.browser.driver.current_url.startswith(self.url), "the page to move")
        self.browser.await_text("#summary", "leads")

    def test_the_view_of_a_frame_stays_and_its_download_comes(self):
        self.set_up(1)
        job = self.finished_job(*SMALL, "--aovs", "depth")
        leader, _ = self.open(f"jobs/{job}")
        browser = self.browser
        browser.choose("depth")
        browser.await_frame()
        browser.press("+")
        ActionChains(browser.driver).send_keys("]]c").drag_and_drop_by_offset(browser.find("canvas"), 90, 40).perform()
        browser.await_frame()
        browser.driver.execute_async_script("requestAnimationFrame(arguments[0])")
        tools, picture = browser.texts(".bar"), browser.picture()
        browser.block(f"{self.url}/v1/jobs/*")
        browser.press("Download EXR")
        self.farm.kill(leader)
        self.await_move()
        self.assertEqual(browser.find("select").get_attribute("value"), "depth")
        browser.await_frame()
        self.assertEqual(browser.texts(".bar"), tools)
        self.assertTrue((browser.picture() == picture).all())
        self.assert_same_image(self.await_download(job), "waited.exr")

    def test_it_follows_a_try_that_comes_before_it_has_moved(self):
        self.set_up(1)
        first = self.detach("harbor", *ENDLESS)
        leader, _ = self.open(f"jobs/{first}")
        self.browser.await_text("h1", f"Job {first}")
        self.browser.block("*/alive")
        self.farm.kill(leader)
        second = self.detach("harbor", *ENDLESS, "--bounces", 1, "--supersede")
        self.browser.block()
        self.await_move()
        self.browser.await_text("h1", f"Job {second}")
        self.browser.open(self.url, f"jobs/{first}")
        self.browser.await_text(".reason", f"by job {second}")

    def test_a_pause_that_the_old_one_never_confirmed_is_told_of(self):
        self.set_up(1)
        job = self.detach("harbor", *ENDLESS)
        leader, _ = self.open(f"jobs/{job}")
        self.browser.await_text("h1", f"Job {job}")
        self.browser.block(f"{self.url}/v1/jobs/*")
        self.browser.press("Pause")
        self.farm.kill(leader)
        self.await_move()
        self.browser.await_text("#dropped", f"the pause of job {job}")
        self.assertFalse(self.api(f"/v1/jobs/{job}")["paused_by_request"], "an address may not change a job")
        self.browser.press("Pause")
        self.browser.await_text(".reason", "paused by request")
        self.assertEqual(self.browser.texts("#dropped"), [""])

    def test_with_all_of_them_down_it_stays_until_one_is_back_and_keeps_its_search(self):
        self.set_up(1)
        leader, standby = self.open("workers")
        browser = self.browser
        browser.find("input").send_keys("no & such #worker")
        browser.press("Memory")
        self.farm.kill(standby)
        self.farm.kill(leader)
        browser.await_text("#link button", "Try")
        self.farm.restart(standby)
        self.await_move()
        self.assertEqual(browser.find("input").get_attribute("value"), "no & such #worker")
        self.assertEqual((browser.texts("[aria-pressed=true]"), browser.texts("td")), (["Memory"], []))
