"""The artists, and the settling of accounts once the faults are over."""

import concurrent.futures
import contextlib
import functools
import random
import threading
import time

from lighting import Lighter
from menagerie import LIGHTINGS, PRODUCTION_VIEWS, VIEWS
from record import BAD_INPUT, REFUSED
from studio import UNKNOWN
from workload import GROVE, LATE_HARBORS, MAIN_SCENE, PASSING_HARBORS, PROPS, SCENES, SHOTS, YARDS
from workload import CACHED, COMPS, LATE_QUARRY, MENAGERIE, PLATE, PRODUCTION, QUARRIES, choose_order, order_of, thumbnail

RESCUE_SECONDS = 45  # With no progress, after which scenes are pushed again.
STALL_SECONDS = 120  # With no progress, after which the farm has hung.


def eventually(condition, seconds=STALL_SECONDS):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.5)


def names_of(artists):
    """Everyone who calls, with that many who render and those with the other habits."""
    return [f"artist-{number}" for number in range(artists + 24)] + ["auditor"]


class Load:
    """Within `running`, the artists work."""

    def __init__(self, studio, options):
        self.studio, self.seed, self.artists = studio, options.seed, options.artists
        self.burst, self.drains, self.names = options.burst, options.drains, options.names
        self.has_grove, self.gateways = options.grove > 0, options.gateways
        self.over = threading.Event()

    @contextlib.contextmanager
    def running(self):
        deadline = time.monotonic() + STALL_SECONDS
        while self.studio.push(MAIN_SCENE)["exit"] != 0:
            if time.monotonic() > deadline:
                raise RuntimeError("the farm will not take a first scene; see the record")
            time.sleep(1)
        habits = [self.render] * self.artists + [self.watch, self.watch, self.publish, self.flood]
        habits += [functools.partial(self.visit, scenes) for scenes in (PASSING_HARBORS, YARDS)]
        habits += [self.revise] + [self.wrangle] * self.drains + [self.crowd] * self.has_grove
        habits += [self.rename] * self.names
        if self.gateways:
            habits += [functools.partial(self.browse, url) for url in self.studio.urls]
            habits += [self.doubt]
        others = {"live": self.light, "sequences": functools.partial(self.animate, ["pan"]), "patient": self.endure}
        others["readers"] = functools.partial(self.visit, QUARRIES)
        others["relights"] = functools.partial(self.relight, MAIN_SCENE)
        others["menagerie"] = functools.partial(self.relight, MENAGERIE)
        others["denoise"] = self.denoise
        others["production"] = functools.partial(self.relight, PRODUCTION)
        others["stages"] = functools.partial(self.animate, ["printed", "blur", "empty"])
        others["outputs"] = self.deliver
        others["caches"] = functools.partial(self.train, MAIN_SCENE, CACHED)
        others["comps"] = functools.partial(self.train, PLATE, COMPS)
        habits += [habit for name, habit in others.items() if name in self.studio.clients]
        with concurrent.futures.ThreadPoolExecutor(len(habits)) as pool:
            people = [pool.submit(self.live, *person) for person in enumerate(habits)]
            try:
                yield
            finally:
                self.over.set()
        for person in people:
            person.result()

    def live(self, number, habit):
        dice = random.Random(f"{self.seed} person {number}")
        while not self.over.is_set():
            habit(f"artist-{number}", dice)

    def manner(self, dice, usual_seconds):
        """One command in six is killed somewhere in its course."""
        how = {"patience": dice.choice((2, 10, 30))}
        if dice.random() < 1 / 6:
            how["kill_after"] = dice.uniform(0.005, usual_seconds)
        return how

    def render(self, artist, dice):
        studio = self.studio
        scene = MAIN_SCENE if dice.random() < 0.75 else dice.choice(sorted(studio.scenes))
        key = studio.new_key(artist, choose_order(dice, scene))
        if dice.random() < 0.25:
            studio.submit(key, detach=False, kill_after=dice.uniform(0.01, 15))
        while key not in studio.jobs or dice.random() < 0.3:
            if self.over.is_set():
                return
            if studio.submit(key, **self.manner(dice, 0.1))["exit"] != 0:
                self.over.wait(0.2)
        job = studio.jobs[key]
        cancel_at = time.monotonic() + (dice.uniform(0, 6) if dice.random() < 0.15 else 1e9)
        pace = dice.choice((0.1, 0.5, 2))
        while job in studio.open_jobs() and not self.over.wait(dice.expovariate(1 / pace)):
            if time.monotonic() > cancel_at:
                studio.cancel(job, **self.manner(dice, 0.05))
            if dice.random() < 0.2:
                studio.wait(job, kill_after=dice.uniform(0.01, 8))
            else:
                dice.choice((studio.status, studio.preview))(job, **self.manner(dice, 0.05))
        studio.wait(job, kill_after=dice.uniform(0.01, 5))

    def watch(self, _, dice):
        """Looks at other people's jobs, old ones too."""
        studio, luck = self.studio, dice.random()
        jobs = list(studio.jobs.values()) if luck < 0.3 else studio.open_jobs()
        jobs = [job for job in jobs if job not in studio.unwatched]
        if luck > 0.93 or not jobs:
            studio.farm_status(patience=3)
        else:
            look = dice.choice((studio.status, studio.status, studio.preview))
            look(dice.choice(jobs), patience=3)
        self.over.wait(dice.uniform(0, 0.3))

    def browse(self, url, _, dice):
        """Looks at running frames through one coordinator, whether or not it leads."""
        if jobs := self.studio.open_jobs():
            self.studio.preview_through(url, dice.choice(jobs))
        self.over.wait(dice.uniform(0, 0.3))

    def doubt(self, _, dice):
        """Verifies a finished frame, which reads its shot and its scene through the gateways."""
        studio = self.studio
        jobs = set(studio.jobs.values()) - studio.unwatched
        if done := sorted(job for job in jobs if studio.state(job) == "done"):
            studio.verify(dice.choice(done))
        self.over.wait(dice.uniform(0, 4))

    def light(self, artist, dice):
        Lighter(self.studio, artist, dice, self.over, STALL_SECONDS).work()
        self.over.wait(1)

    def push_if_new(self, scene):
        """Returns whether the farm had not acknowledged the scene before."""
        studio = self.studio
        is_new = scene not in studio.scenes | studio.passing_scenes
        if is_new and not (studio.may_push and self.insist(lambda: studio.push(scene))):
            self.over.wait(1)
        return is_new

    def relight(self, scene, artist, dice):
        """Keeps a view and its seed, and changes the lights, sometimes in mid-frame."""
        views = [*PRODUCTION_VIEWS] if scene == PRODUCTION else ["plain", *VIEWS]
        studio, view = self.studio, dice.choice(views)
        if self.push_if_new(scene):
            return
        for lighting in range(LIGHTINGS):
            if not (job := self.place(dice, artist, order_of(dice, scene, f"{view}-{lighting}"))):
                return
            if dice.random() < 0.15 and not self.over.wait(dice.uniform(0, 0.5)):
                studio.cancel(job)
            self.see_through(job, dice)

    def denoise(self, artist, dice):
        """Fetches each frame several times, so that faults meet the denoisers at work."""
        job = self.place(dice, artist, order_of(dice, MAIN_SCENE, "strip"))
        while job and dice.random() < 0.8 and not self.over.wait(dice.uniform(0, 2)):
            self.studio.wait_denoised(job, **{"kill_after": 100} | self.manner(dice, 2))

    def animate(self, shot_names, artist, dice):
        """Runs each sequence again until it has all its frames."""
        how = lambda: {"kill_after": 60} | self.manner(dice, 2)
        for name in shot_names:
            key = f"sequence-{next(self.studio.serial)}"
            self.insist(lambda: self.studio.submit_sequence(artist, key, name, **how()))
            self.over.wait(dice.uniform(0, 8))

    def deliver(self, artist, dice):
        self.studio.deliverer.work(artist, dice, self.over, lambda: {"kill_after": 100} | self.manner(dice, 2))

    def train(self, scene, shots, artist, dice):
        """Renders one of the shots. It may be superseded early, as in a light cache's training, or refined once it is done."""
        if self.push_if_new(scene):
            return
        order = order_of(dice, scene, dice.choice(sorted(shots)))
        job = self.place(dice, artist, order)
        if job and dice.random() < 0.2 and not self.over.wait(dice.uniform(0, 1)):
            order = order_of(dice, scene, order["shot"])
            job = self.place(dice, artist, order, supersedes=job)
        if job and self.see_through(job, dice) and dice.random() < 0.4 and order["spp"] < 16:
            self.see_through(self.place(dice, artist, order | {"spp": 16}, refines=job), dice)

    def endure(self, _, dice):
        """Waits for other people's frames, with no limit to its patience."""
        if jobs := self.studio.open_jobs():
            self.studio.wait(dice.choice(jobs), patience=None, kill_after=100, sure=True)
        self.over.wait(0.5)

    def push_with_readers(self, scene, dice):
        """Returns the call of one that succeeded, if any did."""
        delays = [dice.choice((0, 0, 0.2, 2)) for _ in range(dice.choice((2, 3, 4)))]
        manners = [self.manner(dice, 0.5) | {"delay": delay} for delay in delays]
        return min(self.studio.push_together(scene, manners), key=lambda call: call["exit"] != 0)

    def publish(self, artist, dice):
        """Sends the next scene until it is held, or an old one again."""
        studio = self.studio
        if self.over.wait(dice.uniform(1, 8)) or not studio.may_push:
            return
        new = [scene for scene in SCENES if scene not in studio.scenes]
        scene = new[0] if new and dice.random() < 0.9 else dice.choice(sorted(studio.scenes))
        send = studio.generate if dice.random() < 0.25 else studio.push
        if send(scene, **self.manner(dice, 1))["exit"] == 0:
            studio.submit(studio.new_key(artist, choose_order(dice, scene)))

    def flood(self, artist, dice):
        """Many jobs at once, each from two racing clients, until the farm refuses one."""
        if self.over.wait(dice.uniform(10, 40)):
            return
        refused = threading.Event()

        def submit(key):
            if not refused.is_set() and self.studio.submit(key)["exit"] == REFUSED:
                refused.set()

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            for first in range(0, self.burst, 16):
                if refused.is_set() or self.over.is_set():
                    break
                count = min(16, self.burst - first)
                keys = [self.studio.new_key(artist, thumbnail(MAIN_SCENE)) for _ in range(count)]
                list(pool.map(submit, sorted(keys * 2)))

    def insist(self, command):
        """Repeats it until it has a firm answer. Returns whether it succeeded."""
        while not self.over.is_set():
            if (code := command()["exit"]) in (0, BAD_INPUT):
                return code == 0
            self.over.wait(0.2)
        return False

    def place(self, dice, artist, order, **lineage):
        """Returns the job, or None."""
        key = self.studio.new_key(artist, order, **lineage)

        def submit():
            call = self.studio.submit(key, **self.manner(dice, 0.1))
            if call["exit"] == REFUSED and lineage.get("supersedes"):
                self.studio.status(lineage["supersedes"])  # Was its place still to be had?
            return call

        self.insist(submit)
        return self.studio.jobs.get(key)

    def see_through(self, job, dice):
        """Returns whether it gave its image."""
        studio = self.studio
        while job in studio.open_jobs() and not self.over.wait(dice.expovariate(2)):
            dice.choice((studio.status, studio.status, studio.preview))(job)
        return studio.state(job) == "done" and studio.wait(job, kill_after=20)["exit"] == 0

    def revise(self, artist, dice):
        """Pauses a frame and reorders it, may try again in its place, and then refines it."""
        studio, order = self.studio, order_of(dice, MAIN_SCENE, "layers")
        job = self.place(dice, artist, order)
        while job in studio.open_jobs() and not self.over.is_set() and dice.random() < 0.85:
            luck, how = dice.random(), self.manner(dice, 0.05)
            if luck < 0.65:
                studio.set_paused(job, luck < 0.5, **how)
            elif luck < 0.9:
                studio.set_priority(job, dice.randrange(-9, 10), **how)
            else:
                order = order_of(dice, MAIN_SCENE, "layers")
                job = self.place(dice, artist, order, supersedes=job)
                continue
            self.over.wait(dice.expovariate(2))
            studio.status(job)
        if job:
            self.insist(lambda: studio.set_paused(job, False))
        while job and self.see_through(job, dice):
            more = [spp for spp in SHOTS[order["shot"]][3] if spp > order["spp"]]
            order = order | {"spp": dice.choice(more or [None])}
            job = more and self.place(dice, artist, order, refines=job)

    def hold(self, dice, artist, order, **lineage):
        """Places a job and pauses it. Returns the job, or None."""
        if job := self.place(dice, artist, order, **lineage):
            self.insist(lambda: self.studio.set_paused(job, True))
            self.studio.status(job)
        return job

    def rename(self, artist, dice):
        """Holds a final on `approved`. The same scene and then an edit go under `wip`, where tries
        supersede each other and must leave the final alone. Its key is tried with the edit too."""
        studio, (scene, edit) = self.studio, dice.sample(PROPS, 2)

        def give(name, prop):
            return self.insist(lambda: studio.push_as(name, prop, **self.manner(dice, 0.3)))

        if self.over.wait(dice.uniform(0, 3)) or not give("approved", scene):
            return
        final = self.hold(dice, artist, order_of(dice, scene, "prop") | {"name": "approved"})
        if not (final and give("wip", scene) and give("wip", edit)):
            return
        draft = order_of(dice, edit, "prop") | {"name": "wip"}
        if studio.state(final) == "paused":
            studio.misuse_key(final, draft)
        first = self.hold(dice, artist, draft, supersedes=None)
        last = first and self.place(dice, artist, draft, supersedes=first)
        self.insist(lambda: studio.set_paused(final, False))
        studio.farm_status()
        for job in (final, last):
            self.see_through(job, dice)

    def visit(self, scenes, artist, dice):
        """Sends a scene, renders it and removes it: perhaps in mid-frame, or with the frame that is
        being refined. The next one comes at about the time when the blobs of the last, many of
        which it needs, are collected."""
        studio, scene = self.studio, dice.choice(scenes)
        send = studio.generate if scene not in YARDS and dice.random() < 0.25 else studio.push

        def try_to_send():
            if scene in QUARRIES:
                return self.push_with_readers(scene, dice)
            return send(scene, **self.manner(dice, 1))

        if studio.may_push and self.insist(try_to_send):
            order = choose_order(dice, scene)
            job = self.place(dice, artist, order)
            if job and dice.random() < 0.5:
                if studio.remove(scene, by_id=False, images=dice.random() < 0.3)["exit"] == 0:
                    studio.submit(studio.key_of(job), by_id=job % 2 == 0)
            if self.see_through(job, dice) and dice.random() < 0.4:
                job = self.place(dice, artist, order | {"spp": 32}, refines=job)
                studio.remove(scene, by_id=True, images=True)
                self.see_through(job, dice)
            studio.passing_scenes.discard(scene)
            self.insist(lambda: studio.remove(scene, by_id=True, images=True))
            if dice.random() < 0.3:
                studio.remove_unused()
        self.over.wait(dice.uniform(0, 7))

    def crowd(self, artist, dice):
        """Keeps the farm's memory full, with one frame of the grove after another."""
        studio = self.studio
        if GROVE in studio.passing_scenes:
            self.see_through(self.place(dice, artist, choose_order(dice, GROVE)), dice)
        elif not (studio.may_push and self.insist(lambda: studio.push(GROVE))):
            self.over.wait(1)

    def wrangle(self, _, dice):
        """Forgets a worker that is down, although it may be back; or drains one for a while."""
        studio = self.studio
        if self.over.wait(dice.uniform(0, 4)) or not studio.may_push:
            return
        with studio.membership_lock:
            workers = studio.farm_status().get("farm", {}).get("workers", [])
            up, down = ([w["name"] for w in workers if w["up"] == is_up] for is_up in (True, False))
            if len(up) < 4:
                return
            if down and dice.random() < 0.7:
                studio.forget(dice.choice(down), **self.manner(dice, 0.05))
                return
            worker = dice.choice(up)
            studio.drain(worker, kill_after=dice.uniform(0.01, 10))
            studio.farm_status()
            self.insist(lambda: studio.drain(worker, "--undo", **self.manner(dice, 0.05)))


def settle(studio):
    """Learns every key's job, and asks for every image, and for a frame of every scene. Then it
    sends two new scenes.

    It sends no scene again unless a job stays paused, and the record says so if it does.
    """
    studio.record.add("healed")
    for scene in sorted(studio.scenes):
        studio.new_key("auditor", thumbnail(scene))
    closed, rescued = set(), False

    def follow(key):
        if key not in studio.jobs and "job" not in (call := studio.submit(key)):
            if call["exit"] == BAD_INPUT:
                closed.add(key)
            return None
        job = studio.jobs[key]
        look = studio.status(job)
        if look["exit"] == REFUSED:
            return None  # What an earlier look showed is no news of the healed farm.
        status, state = look.get("status", {}), studio.state(job)
        if state in ("cancelled", "failed", UNKNOWN):
            closed.add(key)
        elif state == "done":
            # Its tiles may have to be traced again, which must not hold up the other jobs.
            if studio.wait(job, kill_after=1 if status.get("lost_tiles") else 20)["exit"] == 0:
                closed.add(key)
        elif status.get("paused_by_request"):
            studio.set_paused(job, False)
        return status.get("progress")

    best, last_progress = {}, time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(4, initializer=studio.become_auditor) as pool:
        while keys := [key for key in studio.submissions if key not in closed]:
            for key, progress in zip(keys, pool.map(follow, keys)):
                if key in closed or (progress or 0) > best.get(key, 0):
                    best[key], last_progress = progress, time.monotonic()
            stalled = time.monotonic() - last_progress
            if stalled > RESCUE_SECONDS and not rescued and rescue(studio, keys):
                rescued, last_progress = True, time.monotonic()
            elif stalled > STALL_SECONDS:
                break
            time.sleep(0.5)
    if studio.deliverer:
        await_sequences(studio.deliverer)
    for send, scene in zip((studio.push, studio.generate), LATE_HARBORS):
        eventually(lambda: send(scene, patience=30, sure=True)["exit"] != REFUSED)
    if "readers" in studio.clients:
        lives = {"delay": 0, "patience": 30, "sure": True}
        team = [lives | {"kill_after": 0.05}, lives, lives | {"delay": 1}]
        eventually(lambda: REFUSED not in [c["exit"] for c in studio.push_together(LATE_QUARRY, team)])
    if not await_repair(studio):
        studio.record.add("unrepaired")


def await_sequences(deliverer):
    best, last_progress = 0, time.monotonic()
    while deliverer.unended() and time.monotonic() - last_progress < STALL_SECONDS:
        if (written := deliverer.settle()) > best:
            best, last_progress = written, time.monotonic()
        time.sleep(0.5)


def rescue(studio, keys):
    """Returns whether any job was waiting for something that has no copy."""
    statuses = {key: studio.statuses.get(studio.jobs.get(key), {}) for key in keys}
    paused = [
        key
        for key, status in statuses.items()
        if status.get("state") == "paused" or status.get("lost_regions")
    ]
    for scene in sorted({studio.submissions[key][1]["scene"] for key in paused}):
        studio.record.add("rescue", scene=scene)
        studio.push(scene, patience=30)
    for key in paused:
        studio.submit(key)
    return bool(paused)


def await_repair(studio):
    """Returns whether the farm came to say that every acknowledged scene has all its copies."""
    deadline = time.monotonic() + STALL_SECONDS
    while time.monotonic() < deadline:
        farm = studio.farm_status().get("farm")
        if farm and not scenes_short_of_copies(farm, studio.scenes.copy()):
            return True
        time.sleep(1)
    return False


def scenes_short_of_copies(farm, names):
    whole = {
        name
        for scene in farm["scenes"]
        for name in scene["names"]
        if scene["held"] and not scene["lost_regions"] and not scene["regions_short_of_copies"]
    }
    return sorted(set(names) - whole)
