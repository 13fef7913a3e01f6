"""A farm works round a node that is only partly cut off, or that keeps restarting."""

import concurrent.futures
import time

from gates import GatedTest
from local_farm import wait_until
from test_etcd_members import option


def sent_by(*workers):
    """Each message names its sender in its first field. The leader's messages name workers in other fields."""
    fields = [bytes([10, len(address)]) + address for address in (option(worker, "--listen").encode() for worker in workers)]
    return lambda data: any(field in data for field in fields)


class Ports(GatedTest):
    def test_commands_work_though_clients_cannot_reach_the_leader(self):
        self.start_farm(1)
        self.gate_coordinators()
        self.farm.leader()[0]["--http"].close()
        self.ferry("status", "--patience", 10)

    def test_a_push_does_not_wait_for_a_worker_that_reaches_no_gateway(self):
        scene = self.make_harbor(size="10MB")
        self.start_farm(3)
        self.gate_coordinators()
        for coordinator in self.farm.processes("coordinator"):
            coordinator["--gateway-port"].refuses = sent_by(self.farm.processes("worker")[0])
        self.ferry_within(15, "push", scene)

    def test_a_gateway_that_is_cut_off_from_the_keepers_says_so_without_waiting_for_them(self):
        scene = self.make_harbor(size="10MB")
        self.start_farm(2)
        self.gate_coordinators()
        self.ferry("push", scene, "--name", "harbor")
        job = self.ferry("submit", "harbor", "--resolution", "16x16", "--spp", 1, "--detach").stdout.strip()
        self.ferry("wait", job)
        for coordinator in self.farm.processes("coordinator"):
            coordinator["--gateway-port"].refuses = sent_by(*self.farm.processes("worker"))

        def is_told_of_the_cut():
            return "is cut off from the keepers" in self.ferry("wait", job, "-o", "frame.exr", "--patience", 1, expect=None).stderr

        wait_until(is_told_of_the_cut, "a refusal that names the cut", 120)

    def test_a_gateway_that_is_cut_off_from_the_holders_of_a_blob_says_so_without_waiting_for_them(self):
        scene = self.make_harbor(size="10MB")
        self.start_farm(2)
        self.gate_coordinators()
        self.ferry("push", scene, "--name", "harbor")
        for coordinator in self.farm.processes("coordinator"):
            coordinator["--gateway-port"].refuses = sent_by(*self.farm.processes("worker"))

        def is_told_of_the_cut():
            return "is cut off from the holders" in self.ferry("info", "harbor", "--patience", 1, expect=None).stderr

        wait_until(is_told_of_the_cut, "a refusal that names the cut", 120)


class Elections(GatedTest):
    def test_one_of_two_racks_that_are_parted_keeps_the_lead(self):
        workers = self.start_farm(6).processes("worker")
        self.gate_coordinators()
        term = self.status()["term"]
        for coordinator, far_rack in zip(self.farm.processes("coordinator"), (workers[:3], workers[3:]), strict=True):
            coordinator["--listen"].refuses = sent_by(*far_rack)
        time.sleep(30)
        elections = self.status()["term"] - term
        self.assertLessEqual(elections, 2)

    def test_a_drain_ends_beside_a_leader_that_keeps_restarting(self):
        self.start_farm(3)
        self.ferry("push", self.make_harbor(size="10MB"))
        leader = self.farm.leader()[0]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            self.restart_with(leader)
            drain = pool.submit(self.ferry_within, 15, "drain", "worker-0")
            while not concurrent.futures.wait([drain], 0.4).done:
                self.restart_with(leader)
        drain.result()
