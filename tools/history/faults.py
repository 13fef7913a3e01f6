"""Each fault is a generator: it does its harm, yields while that lasts, and undoes what it can.

Its arguments are the nemesis and the node that was chosen.
"""

import collections
import contextlib
import functools
import json
import os
import pathlib
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from load import eventually
from network import CLIENTS
from nodes import corrupt, domain, holders, replace_contents, swap_files
from record import REFUSED
from rules import HUNG_DISK_SECONDS, PAUSE_SECONDS, RESUME_SECONDS
from workload import MAIN_SCENE, SCENES, SPECKS, thumbnail

Act = Callable[..., Iterator[None]]
Fault = collections.namedtuple("Fault", "act victims traits")
FAULTS = {}
ANYONE = ("worker", "worker", "worker", "leader", "leader", "etcd")
LATE_ROUNDS = 30
MOST_HOARDED = 300
LEAST_USEFUL_DISK = 84 << 20  # A smaller one could never take a scene, and a push rightly exits 2.
DEAD_DISK_SECONDS = 60  # For copies that start after 10 s.

# Traits.
ALONE = "no other fault overlaps it"
ISOLATED = "needs namespaces of our own"
MIRRORED = "needs bindfs"
DESTROYS = "may destroy a worker's copies"
SPOILS = "may keep a worker that is up from reading its copies"
BY_NAME = "runs only when it is named"
IN_MEMORY = "moves a disk into memory, which does not go with --caps or --volumes"
VOLUMES = "needs --volumes"
CLOCKS = "needs --clocks"
ROOMY = "needs more room for jobs than --limits may leave"
BRIEF = "needs --limits, for jobs that expire within the trial"
OTHER_BUILD = "needs --other-ferry"
THREE_COPIES = "needs --copies 3"
STORE = "needs --store"
FOLDER = "needs --store folder"
OUTPUTS = "needs --clients outputs"
NO_STORE = "counts on the workers having the only copies"


def fault(victims: tuple[str, ...], *traits: str) -> Callable[[Act], Act]:
    def register(act):
        name = act.__name__.replace("_", "-")
        FAULTS[name] = Fault(contextlib.contextmanager(act), victims, traits)
        return act

    return register


@fault(ANYONE)
def kill(nemesis, node):
    nemesis.nodes.kill_all([node])
    yield
    nemesis.nodes.restart(node)


def is_back(nemesis, member):
    eventually(lambda: nemesis.nodes.answers(member), 10)
    return nemesis.nodes.answers(member)


@fault(ANYONE, DESTROYS)
def gone(nemesis, node):
    """For good, as long as the farm can spare it. That is judged beforehand, so that a farm which
    stops for want of the node is not given it back."""
    left = [one for one in nemesis.present(node["role"]) if one is not node]
    if node["role"] == "etcd":  # One whose folder counts as replaced needs both others.
        left = [one for one in left if not one.get("runs_on_mirror") and is_back(nemesis, one)]
    nemesis.nodes.kill_all([node])
    places = {domain(one) for one in left} if node["role"] == "worker" else left
    if len(places) >= {"worker": 3, "coordinator": 1, "etcd": 2}[node["role"]]:
        nemesis.gone.add(node["name"])
    yield
    if node["name"] not in nemesis.gone:
        nemesis.nodes.restart(node)


@fault(ANYONE)
def pause(nemesis, node):
    nemesis.nodes.signal(node, signal.SIGSTOP)
    yield
    nemesis.nodes.signal(node, signal.SIGCONT)


@fault(ANYONE, BY_NAME)
def long_pause(nemesis, node):
    """Longer than etcd keeps its history."""
    with FAULTS["pause"].act(nemesis, node):
        time.sleep(75)
        yield


def throttle(stopped, running_seconds, stopped_seconds):
    """Enters the context `stopped()` again and again, for as long as the fault lasts."""
    over = threading.Event()

    def repeat():
        while not over.wait(running_seconds):
            with stopped():
                over.wait(stopped_seconds)

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    yield
    over.set()
    thread.join()


@fault(("worker", "worker", "leader"))
def slow(nemesis, node):
    return throttle(lambda: FAULTS["pause"].act(nemesis, node), 0.02, 0.18)


@fault(("worker",), ALONE)
def whole_farm(nemesis, _):
    nodes = nemesis.nodes
    nodes.kill_all(nodes.all)
    yield
    try:
        nodes.up_again()
        nemesis.gone.clear()
        nemesis.studio.farm_status()
    except RuntimeError as error:
        nemesis.record.add("absent", node="the farm", log=str(error))
    # A second time, during the recovery, which also gives the nodes their groups back.
    time.sleep(nemesis.dice.uniform(0, 3))
    nodes.kill_all(nodes.all)
    for node in nemesis.present():
        nodes.restart(node)


@fault(("worker",), ALONE, BY_NAME)
def late_boot(nemesis, node):
    """The whole farm restarts, and one failure domain is up long before the others."""
    nodes, early = nemesis.nodes, nemesis.neighbours(node)
    late = [worker for worker in nemesis.present("worker") if worker not in early]
    nodes.kill_all(nodes.all)
    for one in nemesis.present():
        if one not in late:
            nodes.restart(one)
    time.sleep(nemesis.dice.choice((5, 15, 35)))
    yield
    for worker in late:
        nodes.restart(worker)
        time.sleep(nemesis.dice.uniform(0, 2))


@fault(("worker",), DESTROYS)
def empty_disk(nemesis, node):
    with FAULTS["kill"].act(nemesis, node):
        replace_contents(node["data_dir"])
        yield


def old_copy(nemesis, node):
    """The disk that it had some seconds ago, or the first time that this was asked for."""
    old = nemesis.scratch / f"old-{node['name']}"
    if not old.exists():
        with FAULTS["pause"].act(nemesis, node):
            time.sleep(0.1)
            shutil.copytree(node["data_dir"], old)
        time.sleep(5)
    return old


@fault(("worker",), DESTROYS)
def old_disk(nemesis, node):
    old = old_copy(nemesis, node)
    with FAULTS["kill"].act(nemesis, node):
        replace_contents(node["data_dir"], old)
        yield


@fault(("worker",), DESTROYS)
def corrupt_disk(nemesis, node):
    with FAULTS["kill"].act(nemesis, node):
        corrupt(node["data_dir"], nemesis.dice)
        yield


@fault(("worker",), DESTROYS)
def rotting_disk(nemesis, node):
    corrupt(node["data_dir"], nemesis.dice)
    yield


@fault(("worker",), DESTROYS, BY_NAME)
def swapped_files(nemesis, node):
    with FAULTS["kill"].act(nemesis, node):
        eventually(lambda: nemesis.nodes.has_let_go(node))
        swap_files(node["data_dir"], nemesis.dice)
        yield


@fault(("worker",), ALONE, DESTROYS, BY_NAME)
def lost_domain(nemesis, node):
    """Every disk in its failure domain is emptied at once."""
    workers = nemesis.neighbours(node)
    nemesis.nodes.kill_all(workers)
    for worker in workers:
        replace_contents(worker["data_dir"])
    yield
    for worker in workers:
        nemesis.nodes.restart(worker)


def mount_small_disk(nemesis, node):
    """Moves the data of a node that is down to a file system that can be resized."""
    folder = pathlib.Path(node["data_dir"])
    if not os.path.ismount(folder):
        aside = shutil.copytree(folder, nemesis.scratch / f"moved-{node['name']}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "small", folder], check=True)
        replace_contents(folder, aside)


def resize_disk(node, size):
    subprocess.run(["mount", "-o", f"remount,size={size}", node["data_dir"]], check=True)


def fill_disk(node):
    """Returns the file that fills it."""
    ballast = pathlib.Path(node["data_dir"], "ballast")
    resize_disk(node, shutil.disk_usage(node["data_dir"]).used + (32 << 20))
    with contextlib.suppress(OSError), open(ballast, "wb", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            continue
    return ballast


@fault(("worker",), ISOLATED, IN_MEMORY)
def full_disk(nemesis, node):
    """The worker moves to a small disk, which fills before it starts, or while it runs."""
    early = nemesis.dice.random() < 0.5
    with FAULTS["kill"].act(nemesis, node):
        mount_small_disk(nemesis, node)
        if early:
            ballast = fill_disk(node)
    if not early:
        time.sleep(2)
        ballast = fill_disk(node)
    time.sleep(4)
    yield
    ballast.unlink()
    resize_disk(node, "2g")


@fault(("worker",), ISOLATED, IN_MEMORY, ALONE, BY_NAME)
def hoard(nemesis, _):
    """Every disk shrinks, and strangers submit large shots until the farm refuses them."""
    studio, workers = nemesis.studio, nemesis.present("worker")
    for node in workers:
        with FAULTS["kill"].act(nemesis, node):
            mount_small_disk(nemesis, node)
        nemesis.await_service()
    start = studio.record.now()
    for node in workers:
        used = shutil.disk_usage(node["data_dir"]).used
        resize_disk(node, max(used + (48 << 20), LEAST_USEFUL_DISK))
    shot = nemesis.scratch / "hoard.json"
    full, refusal = set(), ""
    for number in range(MOST_HOARDED):
        places = ([i % 100 + 0.25, 50.5 + number, i // 100 + 0.25] for i in range(15_000))
        lamps = [{"type": "point", "position": place, "intensity": 1} for place in places]
        shot.write_text(json.dumps({"lights": lamps}))
        order = [MAIN_SCENE, "--shot", shot, "--resolution", "8x8", "--spp", 1, "--detach"]
        call = studio.call_unrecorded("submit", [*order, "--artist", f"hoarder-{number}"])
        listed = studio.farm_status().get("farm", {}).get("workers", [])
        full |= {worker["name"] for worker in listed if worker["cannot_write"]}
        if full or "images and shots" in call["stderr"]:
            refusal = call["stderr"]
            break
    yield
    for node in workers:
        resize_disk(node, "2g")
    time.sleep(2)  # For the workers to measure them.
    studio.record.add("hoard", start=start, shots=number, refusal=refusal, full=sorted(full))


def restart_on_mirror(nemesis, node):
    """Returns the mirror, once the node has had time to take up its work again."""
    nemesis.nodes.kill_all([node])
    # A worker waits for its predecessor's lock on the folder, but a mirror has locks of its own.
    eventually(lambda: nemesis.nodes.has_let_go(node))
    mirror = nemesis.nodes.mirror_for(node)
    nemesis.nodes.restart(node, mirror)
    time.sleep(6)
    return mirror


@fault(ANYONE, ISOLATED, MIRRORED)
def hung_disk(nemesis, node):
    """No call to the disk that holds its data and its log returns."""
    with restart_on_mirror(nemesis, node).hung():
        start = nemesis.record.now()
        time.sleep(HUNG_DISK_SECONDS)
        eventually(lambda: "farm" in nemesis.studio.farm_status(), 30)
        # Another fault could keep the news from the leader.
        if node["role"] == "worker" and nemesis.faults_in_force == 1:
            nemesis.record.add("hang", start=start, node=node["name"])
        yield


@fault(("worker", "worker", "worker", "etcd"), ISOLATED, MIRRORED)
def slow_disk(nemesis, node):
    """Its disk answers for a fiftieth of a second at a time."""
    mirror = restart_on_mirror(nemesis, node)
    yield from throttle(mirror.hung, 0.02, nemesis.dice.choice((0.2, 1, 2)))


@fault(("worker",), ISOLATED, MIRRORED, ALONE, SPOILS, BY_NAME)
def dead_disk(nemesis, node):
    """Every call to its disk gives an error, while it runs on."""
    others = [worker for worker in nemesis.present("worker") if worker is not node]
    scenes = nemesis.studio.scenes.copy()
    nemesis.await_copies()
    restart_on_mirror(nemesis, node).fail()
    del node["mirror"]
    eventually(lambda: not nemesis.short_of_copies(scenes, others), DEAD_DISK_SECONDS)
    if nemesis.short_of_copies(scenes, others):
        nemesis.record.add("unrepaired")
    yield
    nemesis.revive()
    with FAULTS["kill"].act(nemesis, node):
        eventually(lambda: nemesis.nodes.has_let_go(node))


@fault(ANYONE, ISOLATED)
def power_cut(nemesis, node):
    """No connection is reset. Unsynced writes do survive."""
    with nemesis.nodes.network.cut([node], nemesis.nodes.all + [CLIENTS]):
        nemesis.nodes.kill_all([node])
        yield
    nemesis.nodes.restart(node)


@fault(ANYONE, ISOLATED)
def cut_off(nemesis, node):
    """Clients may still reach it, as a deposed leader would like."""
    others = nemesis.nodes.all + [CLIENTS] * nemesis.dice.randrange(2)
    with nemesis.nodes.network.cut([node], others):
        yield


@fault(ANYONE, ISOLATED)
def one_way(nemesis, node):
    sides = nemesis.dice.sample([[node], nemesis.nodes.all + [CLIENTS]], 2)
    with nemesis.nodes.network.cut(*sides, both_ways=False):
        yield


@fault(("worker", "worker", "leader"), ISOLATED)
def partial_cut(nemesis, node):
    """From some or all nodes of one role, while the others reach it."""
    dice = nemesis.dice
    other = "etcd" if node["role"] == "coordinator" else "coordinator"
    role = dice.choice(("worker", "worker", other))
    peers = [one for one in nemesis.present(role) if one is not node]
    with nemesis.nodes.network.cut([node], dice.sample(peers, dice.choice((1, len(peers))))):
        yield


@fault(("worker", "worker", "leader"), ISOLATED, BY_NAME)
def narrow_link(nemesis, node):
    """Its link to one worker drops large packets, as a wrong MTU does."""
    peer = nemesis.dice.choice([one for one in nemesis.present("worker") if one is not node])
    with nemesis.nodes.network.cut([node], [peer], over_bytes=1500):
        yield


@fault(("leader",), ISOLATED, BY_NAME)
def cut_gateway(nemesis, leader):
    """One coordinator loses the other, etcd or some workers, or several of those. Clients still
    reach it, so it may be asked for counts that it can no longer know."""
    dice, coordinators = nemesis.dice, nemesis.present("coordinator")
    node = dice.choice((leader, dice.choice(coordinators)))
    workers = nemesis.present("worker")
    groups = [coordinators, nemesis.present("etcd"), dice.sample(workers, dice.choice((1, 3)))]
    peers = sum(dice.sample(groups, dice.choice((1, 2, 2, 3))), [])
    with nemesis.nodes.network.cut([node], peers):
        time.sleep(6)
        yield


@fault(("worker",), ISOLATED)
def split(nemesis, _):
    nodes = nemesis.dice.sample(nemesis.nodes.all, len(nemesis.nodes.all))
    with nemesis.nodes.network.cut(nodes[::2], nodes[1::2]):
        yield


@fault(("worker",), ISOLATED)
def packet_loss(nemesis, _):
    everyone, percent = nemesis.nodes.all + [CLIENTS], nemesis.dice.choice((2, 10, 30))
    with nemesis.nodes.network.cut(everyone, everyone, both_ways=False, percent=percent):
        yield


@fault(("worker",), ALONE, DESTROYS, BY_NAME)
def lone_worker(nemesis, node):
    """Its failure domain is the only one up for a while, and loses its disks just as the others
    return. Whatever the farm acknowledged on that domain's word alone is then gone."""
    studio, lone = nemesis.studio, nemesis.neighbours(node)
    others = [worker for worker in nemesis.present("worker") if worker not in lone]
    nemesis.nodes.kill_all(others)
    time.sleep(45)
    for scene in [scene for scene in SCENES if scene not in studio.scenes][:1]:
        studio.push(scene, kill_after=10)
    new_shot = thumbnail(MAIN_SCENE) | {"spp": nemesis.dice.randrange(2, 32)}
    studio.submit(studio.new_key("auditor", new_shot), kill_after=10)
    with FAULTS["lost-domain"].act(nemesis, node):
        for worker in others:
            nemesis.nodes.restart(worker)
        yield


@fault(("worker",), ALONE, BY_NAME)
def late_rays(nemesis, _):
    """Again and again, one worker sits on the rays of some tiny frames, too briefly to be missed,
    while another restarts. So work is begun anew, and then the first try's results come home."""
    studio, dice = nemesis.studio, nemesis.dice
    for _ in range(LATE_ROUNDS):
        for shot in dice.sample(sorted(SPECKS), 6):
            order = {"scene": MAIN_SCENE, "shot": shot, "spp": 1}
            studio.submit(studio.new_key("auditor", order))
        sitter, bystander = dice.sample(nemesis.present("worker"), 2)
        with FAULTS["pause"].act(nemesis, sitter):
            time.sleep(0.3)
            with FAULTS["kill"].act(nemesis, bystander):
                time.sleep(0.2)
            time.sleep(1.2)
        time.sleep(0.3)
    yield


@fault(("worker",), ALONE)
def retire(nemesis, node):
    """It is drained, stopped and forgotten, and then joins as a newcomer with an empty disk."""
    studio, name = nemesis.studio, node["name"]
    nemesis.await_service()
    nemesis.await_copies()
    with studio.membership_lock:
        scenes = sorted(studio.scenes)
        if studio.drain(name, patience=30)["exit"] != 0:
            yield
            studio.drain(name, "--undo", patience=30)
            return
        with FAULTS["kill"].act(nemesis, node):
            others = [worker for worker in nemesis.present("worker") if worker is not node]
            nemesis.record.add("drained", node=name, short=nemesis.short_of_copies(scenes, others))
            replace_contents(node["data_dir"])
            eventually(lambda: studio.forget(name)["exit"] != REFUSED)
            yield


@fault(("worker",), ALONE, BY_NAME)
def forgotten(nemesis, _):
    """One worker is killed and forgotten, and then another is frozen and forgotten. The first
    returns, and takes the second's place in the farm's list. Then the second wakes."""
    studio = nemesis.studio
    nemesis.await_service()
    with studio.membership_lock, contextlib.ExitStack() as frozen:
        listed = studio.farm_status().get("farm", {}).get("workers", [])
        places = {worker["name"]: place for place, worker in enumerate(listed)}
        pair = nemesis.dice.sample(nemesis.present("worker"), 2)
        sleeper, killed = sorted(pair, key=lambda worker: places.get(worker["name"], 0))
        with FAULTS["kill"].act(nemesis, killed):
            forget_once_down(nemesis, killed)
            time.sleep(nemesis.dice.choice((0, 15)))
            frozen.enter_context(FAULTS["pause"].act(nemesis, sleeper))
            forget_once_down(nemesis, sleeper)
        eventually(lambda: killed not in nemesis.out_of_service(), 60)
        yield


def forget_once_down(nemesis, worker):
    def is_down():
        listed = nemesis.studio.farm_status().get("farm", {}).get("workers", [])
        return any(one["name"] == worker["name"] and not one["up"] for one in listed)

    eventually(is_down, 60)
    eventually(lambda: nemesis.studio.forget(worker["name"])["exit"] != REFUSED)


def outage(nemesis, end_it):
    """Stops every holder of some regions, for longer than the farm may take to say so."""
    studio, workers = nemesis.studio, nemesis.present("worker")
    scene = studio.materials.baked(MAIN_SCENE)
    nemesis.await_service()
    studio.may_push = False
    nemesis.await_copies()
    groups = collections.Counter(holders(scene, workers))
    names = min(groups, key=lambda group: (len(group) != 2, -groups[group], sorted(group)))
    victims = [worker for worker in workers if worker["name"] in names]
    with contextlib.ExitStack() as others, contextlib.ExitStack() as first:
        how = FAULTS[nemesis.dice.choice(("kill", "pause"))]
        for victim in victims:
            (first if victim is victims[0] else others).enter_context(how.act(nemesis, victim))
        start = nemesis.record.now()
        studio.submit(studio.new_key("auditor", thumbnail(MAIN_SCENE)))
        nemesis.watch_paused(PAUSE_SECONDS + 3, until_none=False)
        survivors = [worker for worker in workers if worker not in victims]
        if not all(holders(scene, survivors)):
            nemesis.record.add("outage", start=start, scene=MAIN_SCENE, machines=sorted(names))
        if len(survivors) >= 2 and end_it(first):
            start = nemesis.record.now()
            nemesis.watch_paused(RESUME_SECONDS + 3, until_none=True)
            nemesis.record.add("restored", start=start, scene=MAIN_SCENE)
    studio.may_push = True
    yield


@fault(("worker",), ALONE, NO_STORE)
def outage_until_return(nemesis, _):
    def bring_one_back(first):
        first.close()
        return nemesis.is_whole()

    return outage(nemesis, bring_one_back)


@fault(("worker",), ALONE, NO_STORE)
def outage_until_push(nemesis, _):
    return outage(nemesis, lambda _: nemesis.studio.push(MAIN_SCENE, patience=30)["exit"] == 0)


def lose_etcd_disk(nemesis, node, harm):
    """A member needs both others to catch up, so it is only killed if one of them is gone."""
    if len(nemesis.present("etcd")) < 3:
        harm = kill
    yield from harm(nemesis, node)
    nemesis.await_service()


@fault(("etcd",), ALONE)
def etcd_empty_disk(nemesis, node):
    return lose_etcd_disk(nemesis, node, empty_disk)


@fault(("etcd",), ALONE)
def etcd_old_disk(nemesis, node):
    return lose_etcd_disk(nemesis, node, old_disk)


@fault(("etcd",), ALONE)
def whole_farm_and_etcd_disk(nemesis, node):
    def harm(nemesis, node):
        with FAULTS["whole-farm"].act(nemesis, node):
            replace_contents(node["data_dir"])
            yield

    return lose_etcd_disk(nemesis, node, harm)


def amnesia(nemesis, node, old=None):
    """Two members take jobs while a third is away. One of them loses its disk, the other stops,
    and the third returns. If the first votes before it has caught up, those jobs are lost. The
    coordinators restart too, or their memory would hide it."""
    nodes, coordinators = nemesis.nodes, nemesis.present("coordinator")
    laggard, witness = [one for one in nemesis.present("etcd") if one is not node]
    nodes.kill_all([laggard])
    time.sleep(10)
    nodes.kill_all([node, witness, *coordinators])
    replace_contents(node["data_dir"], old)
    nodes.restart(node)
    time.sleep(2)
    for one in (laggard, *coordinators):
        nodes.restart(one)
    time.sleep(25)
    yield
    nodes.restart(witness)


@fault(("etcd",), ALONE)
def etcd_amnesia(nemesis, node):
    return lose_etcd_disk(nemesis, node, amnesia)


@fault(("etcd",), ALONE)
def etcd_amnesia_on_old_disk(nemesis, node):
    return lose_etcd_disk(nemesis, node, functools.partial(amnesia, old=old_copy(nemesis, node)))
