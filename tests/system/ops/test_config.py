"""The config file, and the logs that nodes write."""

import datetime
import json
import pathlib
import socket

from farm import FarmTest
from harness import FerryTest
from local_farm import wait_until

CONFIG = """
name = "for-all"  # A comment.
log-format = "json"
data-dir = "nobody's"

[coordinator]
etcd = ["http://127.0.0.1:1"]

[worker]
data-dir = "the worker's"
listen = "127.0.0.1:0"
coordinators = [
  "127.0.0.1:1",
  "127.0.0.1:2",
]
memory = "100MB"
threads = 1
"""


class ConfigFile(FerryTest):
    def first_line(self, config, *flags):
        self.write("ferry.toml", config)
        return json.loads(self.start("worker", *flags, "--config", "ferry.toml").stderr.readline())

    def test_a_section_wins_over_the_top_and_a_flag_over_both(self):
        line = self.first_line(CONFIG, "--memory", "200MB")
        self.assertEqual((line["role"], line["node"], line["level"]), ("worker", "for-all", "info"))
        self.assertRegex(line["message"], r"with 200(\.0)? MB and 1 thread")
        self.assertIsNotNone(datetime.datetime.fromisoformat(line["time"]).tzinfo)
        self.assertTrue((self.folder / "the worker's").is_dir())
        self.assertFalse((self.folder / "nobody's").exists())

    def test_a_node_is_named_after_its_host_so_that_one_file_serves_all(self):
        line = self.first_line(CONFIG.replace('name = "for-all"', ""))
        self.assertEqual(line["node"], socket.gethostname())

    def test_a_mistake_anywhere_in_the_file_is_refused(self):
        for right, wrong, mention in [
            ("log-format", "log-formats", ":3: there is no setting 'log-formats'"),
            ("etcd =", "memory =", ":7: there is no setting 'memory'; see `ferry coordinator"),
            ("[coordinator]", "[leader]", ":6: [leader] is not"),
            ("[coordinator]", "[etcd]\ninit = true\n[coordinator]", ":7: there is no setting 'init'"),
            ("threads = 1", "threads = 1\nthreads = 2", ":18: "),
            ("threads = 1", "threads = [1, 2]", ":17: --threads"),
            ('"100MB"', "100MB", ":16: "),
            ('"100MB"', '"plenty"', ":16: --memory"),
        ]:
            with self.subTest(wrong):
                self.write("ferry.toml", CONFIG.replace(right, wrong))
                self.assert_fails(["worker", "--config", "ferry.toml"], "ferry.toml" + mention)
        self.assert_fails(["worker", "--config", "absent.toml"], "absent.toml")


class LocalFarmLogs(FarmTest):
    def test_every_log_is_kept_short_and_its_writer_goes_on(self):
        farm = self.start_farm(workers=1)
        logs = [pathlib.Path(process["log"]) for process in farm.record["processes"]]
        for log in logs:
            with log.open("a") as file:
                file.write("noise\n" * 800_000 + "the last line\n")
        for log in logs:
            earlier = log.with_suffix(".log.1")
            wait_until(earlier.exists, earlier)
            self.assertLess(log.stat().st_size, 1 << 20)
            self.assertLessEqual(earlier.stat().st_size, 4 << 20)
            self.assertRegex(earlier.read_text()[:12], "^noise\nnoise\n")
        farm.down()
        self.assertIn("stopping, as asked", logs[-1].read_text())
        self.assertNotIn("\0", logs[-1].read_text())
