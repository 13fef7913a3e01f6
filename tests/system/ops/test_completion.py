"""Tab, pressed in real shells on a terminal."""

import os
import pty
import select
import shutil

from harness import FERRY, FerryTest
from local_farm import wait_until

# What is typed, and the arguments that it is completed to.
CASES = {
    "subm\t": "submit",
    "farm u\t--worker-m\t1GB": "farm up --worker-memory 1GB",
    "token issue --farm https://c1:7480 --role op\t": "token issue --farm https://c1:7480 --role operator",
    "token issue --role=vi\t": "token issue --role=viewer",
    "render --aovs albedo,cry\t": "render --aovs albedo,cryptomatte",
    "generate \t": "generate harbor",
    "bake kitchen.g\t": "bake kitchen.gltf",
    "bake my\t": "bake my scene.pbrt",
    "render --shot=nig\t": "render --shot=night.json",
    "farm down --dir kit\tx": "farm down --dir kitchen/x",
    "render --spp nig\t": "render --spp nig",
}

# It passes on only what completion asks of it, and notes any other command line.
STAND_IN = f"""#!/bin/sh
if [ "$1" = completion ]; then exec '{FERRY}' "$@"; fi
echo "$*" >> lines
"""


class Shells(FerryTest):
    processors = 1

    def check(self, shell, set_up):
        if not shutil.which(shell[0]):
            self.skipTest(f"{shell[0]} is absent")
        for name in ("kitchen.gltf", "kitchen/index", "my scene.pbrt", "night.json"):
            self.write(name, "")
        self.write("bin/ferry", STAND_IN).chmod(0o755)
        lines = self.write("lines", "")
        terminal, inside = pty.openpty()
        self.addCleanup(os.close, terminal)
        self.addCleanup(os.close, inside)
        path = f"{self.folder}/bin:{os.environ['PATH']}"
        self.start(
            "--ctty",
            *shell,
            program="setsid",
            env={"PATH": path, "HOME": str(self.folder), "TERM": "xterm", "LANG": "C.UTF-8"},
            **dict.fromkeys(("stdin", "stdout", "stderr"), inside),
        )

        def enter(keys):
            def has_run():
                while select.select([terminal], [], [], 0)[0]:
                    os.read(terminal, 4096)
                return lines.read_text()

            lines.write_text("")
            os.write(terminal, keys.encode() + b"\n")
            return wait_until(has_run, f"{shell[0]} to run {keys!r}").strip()

        enter(f"{set_up}; ferry ready")
        self.assertEqual({keys: enter("ferry " + keys) for keys in CASES}, CASES)

    def test_bash(self):
        self.check(["bash", "--norc"], "source <(ferry completion bash)")

    def test_zsh(self):
        self.check(["zsh", "-f"], "autoload compinit; compinit -u; source <(ferry completion zsh)")

    def test_zsh_as_the_package_installs_it(self):
        self.write("functions/_ferry", self.ferry("completion", "zsh").stdout)
        self.check(["zsh", "-f"], "fpath+=~/functions; autoload compinit; compinit -u")

    def test_fish(self):
        self.check(["fish", "--no-config"], "ferry completion fish | source")
