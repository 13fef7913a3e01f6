"""A backup that is made under load, and restored on a new farm once the trial is over."""

import pathlib
from collections.abc import Iterator
from typing import Any

from archive import for_each
from faults import ALONE, BY_NAME, STORE, fault
from local_farm import LocalFarm
from spot_faults import Node
from studio import run_client
from workload import thumbnail


@fault(("leader",), STORE, ALONE, BY_NAME)
def backup(nemesis: Any, _: Node) -> Iterator[None]:
    """It must have the jobs that were acknowledged before it, and were still wanted after it."""
    studio, start = nemesis.studio, nemesis.record.now()
    scenes, jobs = sorted(studio.scenes), {*studio.jobs.values()}
    call = studio.call("backup", [], {}, patience=30)
    if call["exit"] == 0:
        listed = studio.farm_status(patience=30).get("farm", {}).get("jobs", [])
        jobs &= {job["job"] for job in listed if job["state"] != "cancelled"}
        facts = {"name": call["stdout"].strip(), "scenes": scenes, "jobs": sorted(jobs)}
        nemesis.backups.append(studio.record.add("backup", start=start, **facts))
    yield


def restore(nemesis: Any, made: dict[str, Any]) -> None:
    """Ends the old farm. The new one is asked for every job's image, and for a frame of every scene."""
    studio, options = nemesis.studio, nemesis.options
    nemesis.nodes.kill_all(nemesis.nodes.all)
    with LocalFarm(options.ferry, pathlib.Path(options.out, "new-farm").resolve()) as farm:
        farm.up("--workers", options.workers, "--worker-memory", options.memory[0], "--store", nemesis.store.location)

        def complaint_of(*words: object) -> str:
            command = [studio.ferry, *map(str, words), "--farm", str(farm.file)]
            call = run_client(command, None, studio.materials.folder)
            return "" if call["exit"] == 0 else f"{words[0]} {words[1]} exited {call['exit']}: {call['stderr']}"

        def fetch(order: dict[str, Any], *words: object) -> str:
            start, file = studio.record.now(), studio.outputs / f"{next(studio.serial)}.exr"
            if not (complaint := complaint_of(*words, "-o", file)):
                studio.add_answer("restored", start, order=order, **studio.take_image(file))
            return complaint

        def fetch_job(job: int) -> str:
            return complaint_of("resume", job) or fetch(studio.submissions[studio.key_of(job)][1], "wait", job)

        def render(scene: str) -> str:
            return fetch(thumbnail(scene), "submit", *studio.order_arguments(thumbnail(scene)))

        complaints = [complaint_of("restore", made["name"])]
        if not any(complaints):
            complaints = for_each(fetch_job, made["jobs"]) + for_each(render, made["scenes"])
        studio.record.add("restore", name=made["name"], complaints=list(filter(None, complaints)))
