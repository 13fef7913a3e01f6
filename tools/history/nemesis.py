"""Chooses faults, their victims and their moments from a seed, and heals the farm afterwards."""

import contextlib
import random
import time

from faults import ALONE, DESTROYS, FAULTS, MIRRORED, SPOILS
from load import eventually
from nodes import domain, holders
from record import FILE_NAME
from stores import blobs_lacking
from workload import MAIN_SCENE

MOMENTS = (None, None, "push", "generate", "submit", "wait", "preview", "last percent")
# On both sides of the farm's own timeouts, which are 3 s and 10 s.
DURATIONS = (0.1, 1, 3, 5, 5, 13)


class Nemesis:
    def __init__(self, nodes, studio, scratch, options, store=None):
        self.nodes, self.studio, self.record = nodes, studio, studio.record
        self.scratch, self.options = scratch, options
        self.dice = random.Random(f"{options.seed} nemesis")
        self.store, self.backups = store, []
        self.gone = set()
        self.losses = 0
        self.faults_in_force = 0

    def present(self, role=None):
        nodes = self.nodes.processes(role) if role else self.nodes.all
        return [node for node in nodes if node["name"] not in self.gone]

    def neighbours(self, worker):
        """Those in its failure domain, itself among them."""
        return [one for one in self.present("worker") if domain(one) == domain(worker)]

    def run(self, names, seconds):
        """Goes through the faults in shuffled rounds. With `seconds` None, once and in order."""
        deadline = time.monotonic() + (seconds or 0)
        deck = [] if seconds else names[::-1]
        while (time.monotonic() < deadline) if seconds else deck:
            deck = deck or self.dice.sample(names, len(names))
            self.strike(deck.pop(), names)
            time.sleep(self.dice.uniform(0, 4))
            self.revive()

    def strike(self, name, names):
        """A second fault comes during the first, or during the recovery from it."""
        dice = self.dice
        partners = [other for other in names if ALONE not in FAULTS[other.split(":")[0]].traits]
        with contextlib.ExitStack() as first, contextlib.ExitStack() as second:
            victim = first.enter_context(self.inflict(name))
            time.sleep(dice.choice(DURATIONS))
            if name in partners and dice.random() < self.options.overlap:
                if dice.random() < 0.5:
                    first.close()
                    time.sleep(dice.uniform(0, 1))
                second.enter_context(self.inflict(dice.choice(partners), spared=victim))
                time.sleep(dice.choice(DURATIONS))

    @contextlib.contextmanager
    def inflict(self, name, spared=None):
        """The name may end with a victim's role, as in kill:leader."""
        name, _, role = name.partition(":")
        role = role or self.dice.choice(FAULTS[name].victims)
        moment, delay, pick = self.dice.choice(MOMENTS), self.dice.random(), self.dice.random()
        node = self.choose_victim(role, spared, pick)
        if DESTROYS in FAULTS[name].traits and node["role"] == "worker" and not self.may_destroy():
            name = "kill"
        if MIRRORED in FAULTS[name].traits and node["role"] == "etcd" and len(self.present("etcd")) < 3:
            name = "pause"  # A mirror counts as a replaced folder, which needs both other members.
        if moment:
            self.studio.await_moment(moment, 3)
            time.sleep(delay * (0.5 if moment in ("push", "generate", "last percent") else 0.04))
        self.revive()
        harms_disk = node["role"] == "worker" and bool({DESTROYS, SPOILS} & {*FAULTS[name].traits})
        facts = {"fault": name, "node": node["name"], "role": role, "moment": moment}
        self.record.add("fault", **facts, harms_disk=harms_disk)
        self.faults_in_force += 1
        with FAULTS[name].act(self, node):
            yield node
        self.faults_in_force -= 1
        self.record.add("undone", fault=name, node=node["name"])

    def choose_victim(self, role, spared, pick):
        """The standby takes the place of a leader that is spared; failing that, a worker."""
        nodes = self.present("coordinator" if role == "leader" else role)
        nodes = [node for node in nodes if node is not spared] or self.present("worker")
        if nodes[0]["role"] == "coordinator":
            nodes = [node for node in nodes if self.nodes.answers(node)] or nodes
        return nodes[int(pick * len(nodes))]

    def may_destroy(self):
        """The first loss is always fair. Later ones wait for its repair, or are marked."""
        if self.losses and not self.store and not self.is_whole():
            if not self.options.second_loss:
                return False
            self.record.add("second loss")
        self.losses += 1
        return True

    def short_of_copies(self, scenes, workers, copies=None):
        """With a store, only its copies count."""
        if self.store:
            return blobs_lacking(self.store, {one: self.studio.materials.baked(one) for one in sorted(scenes)})
        short, domains = {}, {worker["name"]: domain(worker) for worker in workers}
        copies = copies or self.options.copies
        for scene in sorted(scenes):
            groups = holders(self.studio.materials.baked(scene), workers)
            if count := sum(len({domains[name] for name in group}) < copies for group in groups):
                short[scene] = count
        return short

    def is_whole(self):
        scenes = self.studio.scenes | self.studio.passing_scenes
        return not self.short_of_copies(scenes, self.present("worker"))

    def watch_paused(self, seconds, until_none):
        def none_is_paused():
            studio = self.studio
            jobs = [
                job
                for key, job in list(studio.jobs.items())
                if studio.submissions[key][1]["scene"] == MAIN_SCENE and job in studio.open_jobs()
            ]
            statuses = [studio.status(job).get("status") for job in jobs[:8]]
            return until_none and all(
                status and (status["state"] != "paused" or status["paused_by_request"])
                for status in statuses
            )

        eventually(none_is_paused, seconds)

    def revive(self):
        """Records the nodes that have ended by themselves, and restarts them as systemd would."""
        for node in self.nodes.all:
            if node["name"] not in self.nodes.stopped and not self.nodes.is_running(node):
                code = node["child"].wait() if node.get("child") else None
                log = self.nodes.last_words(node)
                self.record.add("died", node=node["name"], exit=code, log=log)
                self.nodes.restart(node)

    def out_of_service(self):
        workers = self.studio.farm_status().get("farm", {}).get("workers", [])
        up = {worker["name"] for worker in workers if worker["up"]}
        missing = [node for node in self.present("worker") if node["name"] not in up]
        return missing + [node for node in self.present("etcd") if not self.nodes.answers(node)]

    def await_service(self):
        """Returns the nodes that were missing at the last look."""
        deadline = time.monotonic() + 60
        while (missing := self.out_of_service()) and time.monotonic() < deadline:
            time.sleep(0.5)
        return missing

    def await_copies(self):
        eventually(self.is_whole)

    def await_repairs(self):
        """A lasting fault is itself a loss, so it must wait until earlier losses are repaired.

        The farm has the usual time for that, and the record says so if it takes longer.
        """
        if not self.losses:
            return
        self.await_copies()
        if short := self.short_of_copies(self.studio.scenes.copy(), self.present("worker")):
            self.record.add("unrepaired", short=short)

    def audit(self):
        """Once the farm has healed: is every node back, and every blob in two failure domains?"""
        self.revive()
        for node in self.await_service():
            self.record.add("absent", node=node["name"], log=self.nodes.last_words(node))
        self.await_copies()
        short = self.short_of_copies(self.studio.scenes, self.present("worker"))
        eventually(lambda: not (self.store and self.studio.store_trouble()), 60)
        self.record.add("census", short=short, store_trouble=self.store and self.studio.store_trouble())
        if self.store and self.store.secrets:
            self.search_for_keys()
        if self.options.caps:
            self.record.add("memory", workers=self.nodes.cgroup_figures())

    def search_for_keys(self):
        """In all that clients were told, and in the farm's logs, records and disks."""
        found = []
        for path in [self.record.folder / FILE_NAME, *self.nodes.folder.rglob("*")]:
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes() if path.is_file() else b""
                found += [str(path)] * any(key.encode() in content for key in self.store.secrets)
        self.record.add("search for keys", found_in=found)
