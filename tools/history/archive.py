"""A fault for finished images and their shots, which the leader repairs in the background."""

import concurrent.futures
import contextlib
import pathlib
import time

from faults import FAULTS
from load import eventually
from nodes import replace_contents
from workload import KEEPSAKES, MAIN_SCENE

# New copies begin after 10 s, and some 30 images are repaired in a second. This allows twice that.
REPAIR_SECONDS = 2 * (10 + len(KEEPSAKES) / 30)
CLOSING_SECONDS = 8  # A job is closed once nobody has asked for it for 5 s.


def for_each(action, items):
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return list(pool.map(action, items))


def finish(studio, order, **lineage):
    """Returns the job's last status, which is empty if the farm never took it."""
    key = studio.new_key("auditor", order, **lineage)
    eventually(lambda: "job" in studio.submit(key))
    if job := studio.jobs.get(key):
        studio.wait(job, kill_after=60)
        eventually(lambda: "status" in studio.status(job))
    return studio.statuses.get(job, {})


def shots_short_of_copies(statuses, workers):
    """Returns the jobs whose shot, or an image that it brought, is on fewer than two disks."""

    def copies(blob):
        return sum(pathlib.Path(one["data_dir"], "blobs", blob["id"]).exists() for one in workers)

    blobs = {status["job"]: [status["shot"], *status["images"]] for status in statuses}
    return [job for job in blobs if min(map(copies, blobs[job])) < 2]


def disturb(nemesis, how):
    """Makes the farm forget whatever it knew only in memory about the repair."""
    time.sleep(nemesis.dice.choice((0, 2, 11, 13)))
    if how == "election":
        leader = nemesis.choose_victim("leader", None, 0)
        with FAULTS["kill"].act(nemesis, leader):
            time.sleep(3)
    elif how == "restart":
        nemesis.nodes.kill_all(running := list(filter(nemesis.nodes.is_running, nemesis.nodes.all)))
        for node in running:
            nemesis.nodes.restart(node)
    eventually(lambda: "farm" in nemesis.studio.farm_status())


def archive(nemesis, _):
    """Hundreds of frames finish, each with its own shot. Then the workers lose their disks one by
    one, each when the last loss has had time to be repaired. Nobody asks for the frames meanwhile,
    and some repairs meet an election or a restart of the whole farm."""
    studio, dice, workers = nemesis.studio, nemesis.dice, nemesis.present("worker")
    nemesis.await_service()
    orders = [{"scene": MAIN_SCENE, "shot": shot, "spp": 1} for shot in KEEPSAKES]
    statuses = for_each(lambda order: finish(studio, order), orders)
    frames = {one["job"]: order for one, order in zip(statuses, orders) if one}
    statuses = [studio.statuses[job] for job in frames]
    studio.unwatched |= set(frames)
    disturbances = dice.sample(("nothing", "election", "restart"), 3) + ["nothing"]
    for node, how in zip(dice.sample(workers, len(workers)), disturbances):
        time.sleep(CLOSING_SECONDS)
        nemesis.await_copies()
        with contextlib.ExitStack() as absence:
            absence.enter_context(FAULTS["kill"].act(nemesis, node))
            replace_contents(node["data_dir"])
            time.sleep(2)  # For the leader to notice.
            start = studio.record.now()
            for_each(studio.status, dice.sample(sorted(frames), len(frames) // 10))
            studio.record.add("single loss", start=start, node=node["name"], jobs=sorted(frames))
            if dice.random() < 0.5:
                absence.close()
            disturb(nemesis, how)
            time.sleep(REPAIR_SECONDS)
            short = shots_short_of_copies(statuses, workers)
            studio.record.add("repaired", node=node["name"], disturbance=how, short=short)
    studio.unwatched -= set(frames)
    sample = dice.sample(sorted(frames), len(frames) // 5)
    for_each(studio.verify, sample)
    for_each(lambda job: finish(studio, frames[job] | {"spp": 3}, refines=job), sample)
    yield
