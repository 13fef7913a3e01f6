"""A real Prometheus scrapes a real farm, with the config and the rules that Ferry ships."""

import json
import os
import re
import subprocess
import urllib.parse

from farm import FarmTest
from harness import ROOT, FerryTest
from local_farm import HTTP, wait_until

ALERTS = ROOT / "deploy/prometheus/alerts.yml"
CONFIG = ROOT / "deploy/prometheus/prometheus.yml"


class Rules(FerryTest):
    def test_each_alert_fires_when_it_should(self):
        self.ferry("test", "rules", ROOT / "tests/prometheus/alerts_test.yml", program="promtool")


class Scraping(FarmTest):
    def admit(self, name, role):
        where = ("--secrets", self.farm.folder / "secrets", "-o", f"{name}.json")
        urls = ",".join(self.farm.record["coordinators"])
        self.ferry("token", "issue", name, "--role", role, "--farm", urls, *where)
        return f"{name}.json"

    def start_prometheus(self):
        targets = [url.partition("://")[2] for url in self.farm.record["coordinators"]]
        config = CONFIG.read_text().replace("15s", "1s").replace("alerts.yml", str(ALERTS))
        self.write("prometheus.yml", re.sub("targets: .*", f"targets: {targets}", config))
        self.write("ferry-ca.pem", self.farm.record["ca"])
        viewer = self.folder / self.admit("prometheus", "viewer")
        self.write("ferry-token", json.loads(viewer.read_text())["token"])
        log = self.folder / "prometheus.log"
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=series"]
        with log.open("w") as file:
            self.start(*options, "--web.listen-address=127.0.0.1:0", program="prometheus", stderr=file)
        ready = re.compile(r'"Listening on" address=(\S+).*ready to receive', re.DOTALL)
        self.prometheus = wait_until(lambda: ready.search(log.read_text()), "Prometheus")[1]

    def query(self, expression):
        url = f"http://{self.prometheus}/api/v1/query?query={urllib.parse.quote(expression)}"
        with HTTP.open(url) as answer:
            return json.load(answer)["data"]["result"]

    def await_true(self, *expressions):
        for expression in expressions:
            wait_until(lambda: self.query(expression), expression, seconds=120)

    def page(self):
        with self.farm.open(self.farm.leader()[1] + "/metrics") as answer:
            return answer.read().decode()

    def test_it_sees_the_work_the_queue_a_lost_worker_and_a_new_leader(self):
        farm = self.start_farm(workers=3, secure=True)
        self.start_prometheus()
        frame = (self.make_harbor(size="10MB"), "--resolution", "64x36")
        self.ferry("submit", *frame, "--spp", 2, "-o", "a.exr", "--stats", "stats.json")
        stats = json.loads((self.folder / "stats.json").read_text())
        self.ferry("status", 99, expect=2)
        self.await_true(
            "sum(up) == 2 and sum(ferry_leader) == 1 and sum(ferry_etcd_member_up) == 6",
            "sum(ferry_worker_up) == 3 and sum(ferry_scene_held) == 1",
            f"sum(ferry_worker_rays_total) >= {stats['rays']} < {2 * stats['rays']}",
            "min(ferry_worker_resident_bytes / ferry_worker_memory_cap_bytes) > 0.01"
            + ("" if "FERRY_SANITIZED" in os.environ else " < 1"),  # A sanitizer's memory counts too.
            "min(ferry_worker_cpu_seconds_total) > 0 and min(ferry_worker_disk_free_bytes) > 0",
            'ferry_jobs_ended_total{state="done"} == 1',
            "ferry_job_start_seconds_count == 1 and ferry_job_done_seconds_count == 1",
            f"abs(ferry_job_first_preview_seconds_sum - {stats['first_preview_s']}) < 0.001",
            'ferry_requests_total{request="job", status="NOT_FOUND"} == 1',
        )

        job = self.detach("harbor", *frame[1:], "--spp", 60000, "--farm", self.admit("ann", "artist"))
        running = 'ferry_artist_jobs{artist="ann", state="running"} == 1'
        self.await_true(running, "ferry_backlog_paths > 0")
        page = self.page()
        lint = subprocess.run(["promtool", "check", "metrics"], input=page, text=True)
        self.assertEqual(lint.returncode, 0)
        served = set(re.findall(r"^# TYPE (\w+)", page, re.MULTILINE))
        for file in [ALERTS, ROOT / "docs/monitoring.md"]:
            named = set(re.findall(r"\b(ferry_\w+?)(?:_bucket)?\b", file.read_text()))
            self.assertLessEqual(named, served, file)
        self.assertEqual(named, served, "docs/monitoring.md is to list them all")

        farm.kill(farm.processes("worker")[1])
        self.await_true('ALERTS{alertname="FerryWorkerDown", worker="worker-1"}')
        farm.kill(farm.leader()[0])
        self.await_true('ALERTS{alertname="FerryHasNoStandby"}', "sum(ferry_leader) == 1", running)
        self.ferry("cancel", job)
        self.await_true('ferry_jobs_ended_total{state="cancelled"} == 1', "sum(ferry_jobs) == 0")
