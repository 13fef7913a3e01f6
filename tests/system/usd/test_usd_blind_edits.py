"""After any edit, a push gives what a fresh bake does, even if the edit came during an earlier push.

FERRY_BLIND_SEEDS=FIRST-END chooses other seeds than the usual ones.
"""

import fcntl
import os
import re
import signal

from blind_stages import GATE, SEARCH_PATH, BlindShow
from farm import FarmTest
from local_farm import wait_until

SEEDS = range(*map(int, os.environ.get("FERRY_BLIND_SEEDS", "0-2").split("-")))
EDITS = 10


class BlindTest(FarmTest):
    def shows(self):
        self.wheel_python("usd")
        self.start_farm(2)
        for seed in SEEDS:
            self.show = BlindShow(self.folder / f"show{seed}", seed)
            self.options = ("--time", 2)
            yield self.show

    def begin(self, command, *options):
        """On one core or on several, which decides whether assistants share the reading."""
        cores = sorted(os.sched_getaffinity(0))
        cores = cores if len(cores) < 4 else self.show.chance.sample(cores, self.show.chance.choice((1, 4)))
        search_path = os.pathsep.join(str(self.show.folder / name) for name in SEARCH_PATH)
        environment = os.environ | {"FERRY_FARM": str(self.farm.file), "FERRY_CHECK_MEMOS": "0", "PXR_AR_DEFAULT_SEARCH_PATH": search_path}
        arguments = command, self.show.folder / "stage.usda", "--allow", "all", *self.options, *options
        return self.start(*arguments, env=environment, preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def outcome(self, process):
        """The scene's id, or else None, and all that was said."""
        output, said = process.communicate(timeout=self.timeout)
        self.assertIn(process.returncode, (0, 2), said)
        return re.search(r"\b[0-9a-f]{32}\b", output)[0] if process.returncode == 0 else None, said

    def assert_fresh(self, what):
        """Returns whether the stage is sound."""
        (baked, of_bake), (pushed, of_push) = map(self.outcome, [self.begin("info", "--json"), self.begin("push")])
        self.assertEqual(pushed, baked, f"seed {self.show.seed}, after {what}, with {self.options}\nThe bake: {of_bake}\nThe push: {of_push}")
        return bool(baked)


class BetweenPushes(BlindTest):
    def test_each_push_gives_the_scene_of_a_bake(self):
        for show in self.shows():
            was_sound = self.assert_fresh("no edit")
            for _ in range(EDITS):
                names = []
                for _ in range(show.chance.randint(1, 4)):
                    names.append(show.draw_edit())
                    show.save()
                self.options = ("--time", show.chance.choice((2, 2, 2, 2.5, 3)), *show.chance.choice(((), (), (), ("--variant", "shape=y"))))
                if self.assert_fresh(names):
                    was_sound = True
                elif was_sound:
                    for name in names:
                        show.undo(name)


class DuringPushes(BlindTest):
    def push_while(self, edit):
        """A lease on one payload has the push wait there, with some units read and some not."""
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        os.utime(self.show.folder / GATE)
        with open(self.show.folder / GATE) as gate:
            fcntl.fcntl(gate, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            push = self.begin("push")
            wait_until(lambda: push.poll() is not None or fcntl.fcntl(gate, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the push")
            edit()
        self.outcome(push)

    def test_later_pushes_give_the_scenes_of_bakes(self):
        for show in self.shows():
            for step in range(EDITS // 2):
                self.options = ("--time", 2 + step % 2, "--variant", f"shape={'xy'[step // 2 % 2]}")  # So that there is much to read.
                name = show.draw_edit()
                self.push_while(show.save)
                self.assert_fresh(f"{name} during a push")
                show.undo(name)
                self.assert_fresh(f"{name} was undone")
