"""An artist who keeps one session of `ferry live` open, and saves one look after another."""

import json
import math
import pathlib
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "tests/system"))
from live_session import LiveSession, Refusal, save_by_rename
from tile_digests import digest_image
from workload import LOOK_SAMPLES, LOOKS, MAIN_SCENE

ENDLESS_SAMPLES = 60_000


class Lighter:
    """Once the event `over` is set, the session has `seconds` more to show its last edit."""

    def __init__(self, studio, artist, dice, over, seconds):
        self.studio, self.artist, self.dice = studio, studio.name_on_farm(artist), dice
        self.over, self.seconds, self.deadline = over, seconds, math.inf
        self.file = studio.materials.folder / "live.json"
        self.look = dice.choice(sorted(LOOKS))

    def work(self):
        studio, start, trouble = self.studio, self.studio.record.now(), ""
        self.save(self.look, LOOK_SAMPLES)
        size = studio.materials.resolution(self.look)
        farm = studio.farm_option(studio.urls, {"artist": self.artist})
        arguments = [MAIN_SCENE, "--shot", self.file, "--resolution", size, "--farm", farm]
        with open(studio.record.folder / "live.log", "a") as log:
            session = LiveSession(studio.ferry, *arguments, "--artist", self.artist, stderr=log)
            try:
                with session:
                    while not self.over.is_set():
                        for _ in range(self.dice.choice((1, 1, 4))):
                            edit = self.edit(session, LOOK_SAMPLES)
                            time.sleep(self.dice.uniform(0, 0.3))
                        self.fetch(session, edit)
                    self.leave_in_mid_frame(session)
            except (OSError, RuntimeError, TimeoutError) as error:
                trouble = f"{type(error).__name__}: {error}"
        studio.record.add("session", start=start, artist=self.artist, trouble=trouble)

    def save(self, look, samples):
        shot = json.loads((self.studio.materials.folder / f"{look}.json").read_text())
        save_by_rename(self.file, json.dumps(shot | {"spp": samples}))
        self.look = look

    def edit(self, session, samples):
        last = session.ask("state")["edit"]
        self.save(self.dice.choice(sorted(set(LOOKS) - {self.look})), samples)
        return self.await_state(session, lambda state: state["edit"] > last)["edit"]

    def await_state(self, session, condition):
        while not condition(state := session.ask("state")):
            if self.over.is_set():
                self.deadline = min(self.deadline, time.monotonic() + self.seconds)
            if time.monotonic() > self.deadline:
                raise TimeoutError(f"edit {state['edit']} got no further than {state['progress']}")
            time.sleep(0.1)
        return state

    def fetch(self, session, edit):
        def has_given_its_picture(state):
            if not state["progress"]["is_over"] or state["progress"]["trouble"]:
                return False
            start = self.studio.record.now()
            try:
                header, exr = session.picture("exr", layer="frame")
            except (Refusal, TimeoutError):
                return False
            if header["edit"] == edit:
                order = {"scene": MAIN_SCENE, "shot": self.look, "spp": LOOK_SAMPLES}
                self.studio.add_answer("live", start, order=order, image=digest_image(exr))
            return header["edit"] == edit

        self.await_state(session, has_given_its_picture)

    def leave_in_mid_frame(self, session):
        edit = self.edit(session, ENDLESS_SAMPLES)
        self.await_state(session, lambda state: (state["pictures"]["frame"] or {}).get("edit") == edit)
        time.sleep(2)
