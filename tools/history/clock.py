"""A node's own clocks."""

import pathlib
import struct
import subprocess

HOUR, DAY = 3600, 86400
OFFSETS = (-40 * DAY, -3 * HOUR, -90, 90, 5 * HOUR, 40 * DAY)
LONGEST_UPTIME = 100 * DAY


class Clock:
    def __init__(self, file, dice, has_certificates):
        self.file, self.dice = pathlib.Path(file), dice
        self.library = self.file.with_name("wrong_clock.so")
        if not self.library.exists():
            source = pathlib.Path(__file__).with_name("wrong_clock.c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.library, source], check=True)
        # No certificate is valid days before it was made.
        self.offsets = [offset for offset in OFFSETS if offset > -DAY or not has_certificates]
        self.file.touch()
        self.step()

    def step(self):
        """Sets the time of day to another wrong one."""
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", self.dice.choice(self.offsets)))

    def wrap(self, command):
        """The command, on a machine that booted at another time."""
        uptime = self.dice.randrange(LONGEST_UPTIME)
        namespace = ["unshare", "--time", f"--monotonic={uptime}", f"--boottime={uptime}"]
        settings = [f"LD_PRELOAD={self.library}", f"CLOCK_OFFSET={self.file}"]
        return [*namespace, "env", *settings, *command]
