"""Has a released Ferry fill a small farm, and stores that for later versions to open.

    /usr/bin/python3 -B tests/released/make_farm.py RELEASED_FERRY tests/released/COMMIT

It needs the scenes of make.py, and leaves in tests/released/COMMIT-farm the farm (stored_farm.py),
each job's order and last status, and the images as that release gave them. The farm is killed in
mid-frame. COMMIT-store has the same for a farm with a store, and a backup from before that frame.
Run it once for each release, and never change what it has written.
"""

import dataclasses
import json
import pathlib
import subprocess
import sys
import tempfile
from typing import Any

SYSTEM = pathlib.Path(__file__).resolve().parents[1] / "system"
sys.path += [str(SYSTEM), str(SYSTEM / "faults")]
from local_farm import LocalFarm, wait_until
from stored_farm import store, store_beside

Json = dict[str, Any]

LAYERS = "albedo,normal,depth,position,diffuse,specular,emission,light_groups,cryptomatte"
SAIL = """LookAt 0 0 5 0 0 0 0 1 0 Camera "perspective"
WorldBegin LightSource "infinite" "rgb L" [1 1 1] ObjectBegin "sail"
Shape "trianglemesh" "point3 P" [-1 -1 0 1 -1 0 0 1 0] "integer indices" [0 1 2]
ObjectEnd ObjectInstance "sail"
"""


@dataclasses.dataclass
class Maker:
    farm: LocalFarm
    scenes: pathlib.Path
    out: pathlib.Path
    jobs: dict[str, Json] = dataclasses.field(default_factory=dict)

    def ferry(self, *arguments: object) -> str:
        command = [self.farm.ferry, *map(str, arguments), "--farm", str(self.farm.file)]
        return subprocess.run(command, cwd=self.scenes, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self, *job: int) -> Any:
        return json.loads(self.ferry("status", *job, "--json"))

    def order(self, name: str, words: str) -> int:
        order = [*words.split(), "--request-key", name]
        job = int(self.ferry(*order, "--detach"))
        self.jobs[name] = {"order": order, "job": job}
        return job

    def finish(self, name: str, words: str) -> int:
        job = self.order(name, words)
        self.ferry("wait", job, "-o", self.out / f"{name}.exr")
        return job

    def pause(self, name: str, words: str, progress: float) -> None:
        job = self.order(name, words)
        wait_until(lambda: self.status(job)["progress"] > progress, "some samples")
        self.ferry("pause", job)

    def make(self) -> None:
        sail = self.farm.folder / "sail.pbrt"
        sail.write_text(SAIL)
        for scene in ("shelf", "cards", "parade", sail):
            self.ferry("push", scene, "--name", pathlib.Path(scene).stem)
        small = "--resolution 36x12 --artist ann"
        day, stage = (f"submit shelf --shot shelf.{shot}.json {small}" for shot in ("daylight", "stage"))
        self.finish("layers", f"{day} --spp 4 --aovs {LAYERS}")
        draft = self.finish("sky", f"{stage} --spp 8")
        self.finish("refined", f"refine {draft} --spp 40 --artist ann")
        self.finish("removed", f"submit sail {small} --spp 4 --aovs cryptomatte")
        self.finish("moving", f"submit parade --shot parade.daylight.json {small} --spp 4 --aovs motion")
        self.pause("paused", "submit cards --shot noon --resolution 36x12 --spp 8192 --artist bob --priority 3", 0)
        self.pause("refining", f"refine {draft} --spp 4096 --artist ann", 0.01)
        self.pause("orphan", f"submit sail {small} --spp 60000", 0)
        self.ferry("remove", "sail")
        backup = self.ferry("backup").strip() if store_beside(self.farm.folder).exists() else None
        running = self.order("running", f"{stage} --spp 4096 --seed 7 --priority -2")
        wait_until(lambda: self.status(running)["progress"] > 0.4, "half of the frame")
        farm = self.status()
        store(self.farm, self.out / "farm.tar.xz")
        for job, status in zip(self.jobs.values(), farm["jobs"], strict=True):
            job["status"] = status
        states = [status["state"] for status in farm["jobs"]]
        assert states == 5 * ["done"] + 3 * ["paused"] + ["running"], states
        then = {"jobs": self.jobs, "scenes": farm["scenes"], "backup": backup}
        (self.out / "status.json").write_text(json.dumps(then, indent=1))


if __name__ == "__main__":
    released, baked = (pathlib.Path(argument).resolve() for argument in sys.argv[1:])
    for kind in ("farm", "store"):
        destination = baked.with_name(f"{baked.name}-{kind}")
        destination.mkdir()
        with tempfile.TemporaryDirectory() as scratch, LocalFarm(released, pathlib.Path(scratch, "farm")) as local:
            extras = ["--store", store_beside(local.folder)] if kind == "store" else []
            Maker(local.up("--workers", 3, "--worker-memory", "128MB", *extras), baked, destination).make()
