"""A command heeds each finishing option, or refuses it."""

import re

from sequences import SMALL, SequenceTest

VALUES = {"--exr-compression": "piz", "--denoise-layers": "alpha"}


class Finishing(SequenceTest):
    def finishing_options(self):
        """All that `ferry wait --help` lists, each with a value if it takes one."""
        section = self.ferry("wait", "--help").stdout.partition("Finishing")[2].split("\n\n")[0]
        found = re.findall(r"^  (--[\w-]+)( [A-Z])?", section, re.MULTILINE)
        self.assertLessEqual({"--denoise", "--ocio-space", "--exr-parts"}, {name for name, _ in found})
        return [(name, VALUES.get(name, "any")) if value else (name,) for name, value in found]

    def test_a_command_that_writes_no_file_refuses_them_all(self):
        self.start_writing_farm(1)
        job = self.detach(*self.pan, *SMALL)
        sequence = self.send(*self.pan, *SMALL, frames="1-2")
        for number in (job, sequence):
            self.ferry("wait", number)
        for option in self.finishing_options():
            for number, reason in ((job, "no -o"), (sequence, "as it was submitted")):
                for command in (("wait",), ("refine", "--spp", 3), ("refine", "--spp", 3, "--detach")):
                    self.assert_fails([command[0], number, *command[1:], *option], option[0], reason)
            if option[0].startswith("--ocio"):
                self.assert_fails(["submit", *self.pan, *SMALL, "--detach", *option], option[0], "needs -o")
        self.ferry("refine", sequence, "--spp", 3)
