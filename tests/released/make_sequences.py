"""Has a released Ferry begin some sequences, and stores the farm and its outputs for later versions to finish.

    /usr/bin/python3 -B tests/released/make_sequences.py RELEASED_FERRY tests/released/COMMIT-sequences

It leaves the sources, the farm with its store and a backup (stored_farm.py), the files that had been
written, and each sequence's order and last status. The farm is killed in mid-sequence.
Run it once for each release, and never change what it has written.
"""

import dataclasses
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
from typing import Any

SYSTEM = pathlib.Path(__file__).resolve().parents[1] / "system"
sys.path += [str(SYSTEM), str(SYSTEM / "faults")]
from local_farm import LocalFarm, wait_until
from sequences import write_walk
from stored_farm import store, store_beside

WALK = "walk.gltf --resolution 24x16"
PAN = "walk.gltf --time 0 --shot pan.json --resolution 24x16"
PAN_SHOT = {"camera": {"position": {"keys": {"1": [0, 0, 5], "20": [2, 1, 5]}}, "look_at": [0, 0, 0]}}


@dataclasses.dataclass
class Maker:
    farm: LocalFarm
    out: pathlib.Path
    sequences: dict[str, dict[str, Any]] = dataclasses.field(default_factory=dict)

    def command(self, *arguments: object) -> list[str]:
        return [self.farm.ferry, *map(str, arguments), "--farm", str(self.farm.file)]

    def ferry(self, *arguments: object) -> str:
        return subprocess.run(self.command(*arguments), cwd=self.out, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self, *job: int) -> Any:
        return json.loads(self.ferry("status", *job, "--json"))

    def order(self, name: str, frames: str, more: str = "") -> list[str]:
        """`frames` has what `ferry render` needs to make the same files. Each sequence has its own artist."""
        order = f"submit {frames} {more} --write {name}/frame.####.exr --artist {name} --request-key {name}".split()
        self.sequences[name] = {"frames": frames.split(), "order": order}
        return order

    def send(self, name: str, frames: str, more: str = "") -> int:
        return int(self.ferry(*self.order(name, frames, more), "--detach"))

    def await_some_files(self, number: int) -> None:
        wait_until(lambda: self.status(number)["sequence"]["written"] >= 2, "two files")

    def send_a_part(self, name: str, frames: str) -> None:
        with subprocess.Popen(self.command(*self.order(name, frames), "--detach"), cwd=self.out) as sender:
            jobs = wait_until(lambda: [job for job in self.status()["jobs"] if job["artist"] == name], "the sequence")
            self.await_some_files(jobs[0]["job"])
            sender.kill()

    def make(self) -> None:
        write_walk(self.out / "walk.gltf", {0: -1, 100: 1})
        (self.out / "pan.json").write_text(json.dumps(PAN_SHOT))
        self.ferry("wait", self.send("finished", f"{WALK} --spp 4 --frames 1-3", "--keep-scenes"))
        paused = self.send("paused", f"{WALK} --spp 4096 --aovs cryptomatte --frames 1-9", "--priority 3")
        self.await_some_files(paused)
        self.ferry("pause", paused)
        self.send_a_part("half-sent", f"{WALK} --spp 2 --frames 11-50")
        backup = self.ferry("backup").strip()
        self.await_some_files(self.send("running", f"{PAN} --spp 8192 --frames 1-9"))
        jobs = self.status()["jobs"]
        store(self.farm, self.out / "farm.tar.xz")
        for sequence, status in zip(self.sequences.values(), jobs, strict=True):
            sequence["status"] = status
        (self.out / "status.json").write_text(json.dumps({"sequences": self.sequences, "backup": backup}, indent=1))


if __name__ == "__main__":
    released, destination = (pathlib.Path(argument).resolve() for argument in sys.argv[1:])
    destination.mkdir()
    with tempfile.TemporaryDirectory() as scratch, LocalFarm(released, pathlib.Path(scratch, "farm")) as local:
        outputs = pathlib.Path(scratch, "outputs")
        local.up("--workers", 3, "--worker-memory", "128MB", "--store", store_beside(local.folder), "--outputs", outputs)
        Maker(local, destination).make()
        shutil.make_archive(str(destination / "outputs"), "xztar", outputs)
