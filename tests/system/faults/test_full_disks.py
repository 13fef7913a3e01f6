"""Workers with small disks, and more shots than would fit on them."""

import base64
import contextlib
import hashlib
import json
import os
import pathlib
import shutil
import subprocess
import urllib.error
import urllib.request

import numpy
from edited_scenes import Mesh, as_plys, terrain, write_pbrt
from farm import FarmTest
from harness import write_exr
from local_farm import HTTP, wait_until
from made_scenes import Gltf, MadeSceneTest, ball, lambert

MEGABYTE = 1 << 20
DISK_BYTES = 72 * MEGABYTE
TINY_FRAME = ("--resolution", "8x8", "--spp", 1, "--bounces", 1)


def disk_of(worker):
    return pathlib.Path(f"/proc/{worker['pid']}/root{worker['data_dir']}")


class SmallDiskTest(FarmTest, MadeSceneTest):
    processors = 3

    def start_small_farm(self, workers, keep_images, disk_bytes=DISK_BYTES, secure=False):
        """Each worker has a file system of its own, which only its mount namespace can see."""
        if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
            self.skipTest("this user may not make mount namespaces")
        self.start_farm(workers, memory="256MB", secure=secure)
        self.give_coordinators("--keep-images", keep_images)
        script = f'mount -t tmpfs -o size={disk_bytes} small "$0" && exec "$@"'
        for worker in self.farm.processes("worker"):
            self.farm.kill(worker)
            prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
            worker["command"] = [*prefix, worker["data_dir"], *worker["command"]]
            self.farm.restart(worker)
            self.addCleanup(self.farm.kill, worker)

        def are_small():
            listed = self.status()["workers"]
            return all(w["up"] and int(w["free_bytes"]) <= disk_bytes for w in listed)

        wait_until(are_small, "the workers' return")
        self.ferry("bake", Gltf().add(ball(8), lambert(0.5)).write(self.folder), "-o", "baked")
        self.ferry("push", "baked")


class SmallDisks(SmallDiskTest):
    def disks(self):
        return [f"/proc/{w['pid']}/root{w['data_dir']}" for w in self.farm.processes("worker")]

    def big_blobs(self):
        """The name of each copy of a shot."""
        names = []
        for file in [file for disk in self.disks() for file in os.scandir(disk + "/blobs")]:
            with contextlib.suppress(FileNotFoundError):  # It has just been collected.
                if file.stat().st_size > MEGABYTE // 2:
                    names.append(file.name)
        return sorted(names)

    def big_shot(self, number):
        places = ([i % 100 - 50.25, 20.5 + number, i // 100 - 50.25] for i in range(15_000))
        lamps = [{"type": "point", "position": p, "intensity": [1.1, 2.2, 3.3]} for p in places]
        return ("baked", "--shot", self.write_shot(lights=lamps), *TINY_FRAME)

    def offer(self, number):
        """Returns the job, or None if it is refused for now."""
        client = self.start("submit", *self.big_shot(number), "--artist", number, "--detach")
        job, _ = client.communicate()
        self.assertIn(client.returncode, (0, 75))
        return int(job) if client.returncode == 0 else None

    def await_end(self, job):
        status = self.await_status(job, lambda s: s["state"] in ("done", "paused"), "an end")
        self.assertEqual(status["state"], "done", status["reason"])

    def test_jobs_are_refused_before_their_shots_fill_the_disks(self):
        self.start_small_farm(3, keep_images=3600)
        accepted = []
        while job := self.offer(len(accepted)):
            accepted.append(job)
            self.await_end(job)
        self.assertGreater(len(accepted), 10)
        status = self.status()
        self.assertFalse([w["name"] for w in status["workers"] if w["cannot_write"]])
        copies = self.big_blobs()
        self.assertEqual(copies, sorted(2 * list(set(copies))))
        self.assertEqual(len(copies), 2 * len(accepted), "a refused shot was stored")
        self.assertGreater(int(status["room"]["shot_bytes"]), len(accepted) * MEGABYTE // 2)
        for worker, disk in zip(self.farm.processes("worker"), self.disks()):
            stored = sum(file.stat().st_size for file in os.scandir(disk + "/blobs"))
            [shown] = [w["disk_use"] for w in status["workers"] if w["name"] == worker["name"]]
            self.assertAlmostEqual(int(shown["blobs"]), stored, delta=3 * MEGABYTE)

    def test_a_full_farm_empties_itself(self):
        self.start_small_farm(3, keep_images=5)
        for number in range(20):
            self.await_end(self.offer(number))
        for disk in self.disks():
            space = os.statvfs(disk)
            with open(disk + "/ballast", "wb") as ballast:
                ballast.write(bytes(space.f_bavail * space.f_frsize - 5 * MEGABYTE))

        def is_emptied():
            """A job that is past its time may stay only while the farm is under half full."""
            room = self.status()["room"]
            used = int(room["image_bytes"]) + int(room["shot_bytes"])
            has_room = room["jobs"] <= 2 and used <= int(room["most_image_bytes"]) // 2
            return has_room and len(self.big_blobs()) == 2 * room["jobs"]

        wait_until(is_emptied, "the old shots to go", seconds=120)
        frame = ("baked", "--shot", self.write_shot(lights=[{"type": "environment"}]), *TINY_FRAME)
        wait_until(lambda: not any(w["cannot_write"] for w in self.status()["workers"]), "room")
        self.assert_farm_renders(frame, self.reference(*frame))

    def test_one_nearly_full_disk_stops_no_push(self):
        self.start_small_farm(4, keep_images=3600)
        disk = self.disks()[0]
        space = os.statvfs(disk)
        with open(disk + "/ballast", "wb") as ballast:
            ballast.write(bytes(space.f_bavail * space.f_frsize - 30 * MEGABYTE))
        wait_until(
            lambda: any(int(w["free_bytes"]) <= 30 * MEGABYTE for w in self.status()["workers"]),
            "the leader to hear of it",
        )
        for cells in range(30, 70, 5):
            source = as_plys(self.folder, [terrain("land", cells)])
            self.ferry("push", source, "--name", "land", "--region-size", "32KB")
        self.assert_farm_renders(("land", *TINY_FRAME), self.reference(source, *TINY_FRAME))

    def test_uploads_that_nobody_asked_for_leave_the_reserve(self):
        self.start_small_farm(2, keep_images=3600)
        url = self.farm.leader()[1] + "/v1/blobs"
        data = base64.b64encode(bytes(MEGABYTE)).decode()
        for number in range(DISK_BYTES // MEGABYTE):
            chunk = {"blob": {"id": f"{number + 1:032x}", "bytes": 2 * MEGABYTE}, "data": data}
            body = json.dumps({"chunk": chunk, "worker": 0}).encode()
            request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
            try:
                HTTP.open(request).close()
            except urllib.error.HTTPError as refusal:
                self.assertIn("its disk is full", refusal.read().decode())
                break
        for space in map(os.statvfs, self.disks()):
            self.assertGreater(space.f_bavail * space.f_frsize, 63 * MEGABYTE)

    def test_an_old_job_gives_up_a_removed_scene_whose_room_a_push_needs(self):
        self.start_small_farm(2, keep_images=1, disk_bytes=80 * MEGABYTE)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "old")
        self.ferry("submit", "old", *TINY_FRAME, "-o", "old.exr")
        self.ferry("remove", "old")
        new = self.make_harbor("new", "10MB", "--seed", 2)
        self.assertIn("cannot hold the scene", self.ferry("push", new, expect=75).stderr)
        wait_until(lambda: self.try_to_push(new) == 0, "room for the scene", seconds=120)

    def test_an_old_job_gives_up_a_removed_scene_whose_room_an_artists_share_needs(self):
        self.start_small_farm(2, keep_images=1, disk_bytes=96 * MEGABYTE, secure=True)
        self.ferry("token", "issue", "ann", "--secrets", self.farm.folder / "secrets", "-o", "ann.json")
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "old")
        self.ferry("submit", "old", *TINY_FRAME, "-o", "old.exr")
        self.ferry("remove", "old")
        new = self.make_harbor("new", "10MB", "--seed", 2)
        size = sum(blob.stat().st_size for blob in (self.folder / new).glob("blobs/*/*"))
        free = 64 * MEGABYTE + size * 105 // 100
        for worker in self.farm.processes("worker"):
            disk = f"/proc/{worker['pid']}/root{worker['data_dir']}"
            space = os.statvfs(disk)
            pathlib.Path(disk, "ballast").write_bytes(bytes(space.f_bavail * space.f_frsize - free))
        wait_until(lambda: all(int(w["free_bytes"]) <= free for w in self.status()["workers"]), "the ballast")
        push = ("push", new, "--farm", "ann.json")
        self.assertIn("nine tenths", self.ferry(*push, expect=75).stderr)
        wait_until(lambda: self.ferry(*push, expect=None).returncode == 0, "room for the scene", seconds=120)

    def test_a_push_is_refused_while_a_repair_has_no_room(self):
        self.start_small_farm(3, keep_images=3600, disk_bytes=80 * MEGABYTE)
        self.ferry("push", scene := self.make_harbor("harbor", "10MB"))
        left = self.disks()[:-1]
        for disk in left:
            space = os.statvfs(disk)
            with open(disk + "/ballast", "wb") as ballast:
                ballast.write(bytes(space.f_bavail * space.f_frsize - 16 * MEGABYTE))

        def count_full():
            return sum(int(w["free_bytes"]) <= 16 * MEGABYTE for w in self.status()["workers"])

        wait_until(lambda: count_full() == 2, "the leader to hear of it")
        self.farm.kill(self.farm.processes("worker")[-1])
        wait_until(lambda: not all(w["up"] for w in self.status()["workers"]), "the loss")
        refusal = self.ferry("push", f"./{scene}", "--patience", 10, expect=75)
        self.assertIn("no room for its second copies", refusal.stderr)
        for disk in left:
            os.unlink(disk + "/ballast")
        wait_until(lambda: self.try_to_push(f"./{scene}") == 0, "the second copies")

    def test_a_lost_scene_is_baked_again_in_the_room_that_is_kept_for_it(self):
        self.start_small_farm(2, keep_images=3600, disk_bytes=96 * MEGABYTE)
        recipe = ("generate", "harbor", "--size", "20MB", "--region-size", "64KB", "--name", "harbor")
        self.ferry(*recipe)
        workers = self.farm.processes("worker")
        for worker in workers:
            self.farm.kill(worker)
        for worker in workers:
            self.farm.restart(worker)  # With an empty disk.

        def is_lost():
            status = self.status()
            are_empty = all(w["up"] and int(w["disk_use"]["blobs"]) == 0 for w in status["workers"])
            return are_empty and all(scene["lost_regions"] for scene in status["scenes"])

        wait_until(is_lost, "the loss")
        self.ferry(*recipe)

    def try_to_push(self, scene):
        client = self.start("push", scene)
        client.communicate()
        self.assertIn(client.returncode, (0, 75))
        return client.returncode

    def ask_etcd(self, call, **request):
        command = self.farm.processes("coordinator")[0]["command"]
        url = command[command.index("--etcd") + 1].split(",")[0]
        with self.farm.open(f"{url}/v3/kv/{call}", json.dumps(request).encode()) as answer:
            return json.load(answer)

    def test_a_full_farm_keeps_the_scenes_that_etcd_forgot(self):
        self.start_small_farm(2, keep_images=1)
        records = {"key": b"/ferry/data/", "range_end": b"/ferry/data0"}
        records = {name: base64.b64encode(key).decode() for name, key in records.items()}
        backup = self.ask_etcd("range", **records)["kvs"]
        source = as_plys(self.folder, [terrain("land", 30)])
        self.ferry("push", source, "--name", "land")
        self.assert_farm_renders(("land", *TINY_FRAME), self.reference(source, *TINY_FRAME))
        blobs = [set(os.listdir(disk + "/blobs")) for disk in self.disks()]
        [land] = [scene["id"] for scene in self.status()["scenes"] if scene["name"] == "land"]
        self.assertIn(land, blobs[0])

        coordinators = self.farm.processes("coordinator")
        for coordinator in coordinators:
            self.farm.kill(coordinator)
        self.ask_etcd("deleterange", **records)
        for record in backup:
            self.ask_etcd("put", key=record["key"], value=record["value"])
        for disk in self.disks():
            shutil.rmtree(disk + "/records", ignore_errors=True)  # Or the scene would be taken back.
            space = os.statvfs(disk)
            with open(disk + "/ballast", "wb") as ballast:
                ballast.write(bytes(space.f_bavail * space.f_frsize - 12 * MEGABYTE))
        for coordinator in coordinators:
            self.farm.restart(coordinator)

        def times_found_full():
            logs = (pathlib.Path(coordinator["log"]).read_text() for coordinator in coordinators)
            return sum(log.count("the disks are full") for log in logs)

        wait_until(lambda: times_found_full() >= 2, "the farm to have been full for a while")
        self.assertEqual([set(os.listdir(disk + "/blobs")) for disk in self.disks()], blobs)

    def test_a_finished_shot_is_copied_again_when_a_holder_is_lost(self):
        self.start_small_farm(3, keep_images=3600)
        self.await_end(job := self.offer(0))
        name = self.big_blobs()[0]
        holders = [os.path.exists(f"{disk}/blobs/{name}") for disk in self.disks()]
        lost = self.farm.processes("worker")[holders.index(True)]
        self.farm.kill(lost)
        self.farm.restart(lost)  # With an empty disk.
        disk = disk_of(lost)
        wait_until(lambda: os.path.ismount(disk) and (disk / "blobs").is_dir(), "its new disk")
        wait_until(lambda: self.big_blobs() == [name, name], "a second copy")
        self.ferry("refine", job, "--spp", 2, "-o", "refined.exr")


class Shares(SmallDiskTest):
    """Ann takes all that she can. About a third of the room should be left for other artists."""

    ROOM = 48 * MEGABYTE  # On each disk, beyond its reserve of 64 MB.

    def setUp(self):
        super().setUp()
        self.start_small_farm(2, keep_images=3600, disk_bytes=self.ROOM + 64 * MEGABYTE, secure=True)
        self.ferry("token", "issue", "ann", "--secrets", self.farm.folder / "secrets", "-o", "ann.json")
        self.farm.record["token"] = json.loads((self.folder / "ann.json").read_text())["token"]

    def send_until_refused(self, route, request_for):
        url = self.farm.leader()[1] + route
        with contextlib.suppress(urllib.error.HTTPError):
            for _ in range(4 * self.ROOM // MEGABYTE):
                data = os.urandom(MEGABYTE // 2)
                request = request_for(data, base64.b64encode(data).decode())
                self.farm.open(url, json.dumps(request).encode()).close()

    def assert_room_is_left(self):
        for worker in self.farm.processes("worker"):
            space = os.statvfs(disk_of(worker))
            self.assertGreater(space.f_bavail * space.f_frsize - 64 * MEGABYTE, self.ROOM / 6)

    def test_strays_count_under_every_leader(self):
        def upload(data, text):
            return {"chunk": {"blob": {"id": hashlib.sha256(data).hexdigest()[:32], "bytes": len(data)}, "data": text}}

        for _ in range(3):
            leader = self.farm.leader()[0]
            self.farm.kill(leader)
            self.farm.restart(leader)
            wait_until(lambda: all(w["up"] for w in self.status()["workers"]), "the workers")
            self.send_until_refused("/v1/blobs", upload)
        self.assert_room_is_left()

    def test_the_source_of_a_bake_counts(self):
        self.send_until_refused("/v1/bakes/work", lambda _, text: {"work": {"round": 1, "chunks": [{"data": text}]}})
        self.assert_room_is_left()

    def test_the_cache_of_summaries_takes_no_room_from_another_push(self):
        def store(data, text):
            return {"work": {"cache": {"stored_keys": base64.b64encode(data[:16]).decode(), "values": [text]}}}

        self.send_until_refused("/v1/bakes/work", store)
        self.ferry("push", self.make_harbor("harbor", "20MB"))

    def test_blobs_count_after_the_scene_that_brought_them_has_gone(self):
        def push(source, name):
            return self.ferry("push", source, "--name", name, "--farm", "ann.json", "--patience", 5, expect=None).returncode == 0

        for number in range(20):
            source = as_plys(self.folder, [terrain("land", 400, corner=(number, 0))])
            if not push(source, "first"):
                break
            source.write_text(source.read_text() + '\nLightSource "infinite"')
            push(source, f"heir{number}")
            self.ferry("remove", "first", "--farm", "ann.json")
        self.assert_room_is_left()

    def test_edits_of_a_scene_that_takes_most_of_the_room_are_not_refused(self):
        land = [terrain(f"land{number}", 400, corner=(number, 0)) for number in range(4)]
        random = numpy.random.default_rng(1)
        noise = random.uniform(-1, 1, (len(land[0].vertices), 5)).astype("<f4")  # Normals and uvs that do not pack.
        land = [Mesh(mesh.name, numpy.hstack([mesh.vertices, noise]), mesh.triangles) for mesh in land]
        source = as_plys(self.folder, land)
        for number in range(4):
            source.write_text(source.read_text() + '\nLightSource "infinite"')
            self.ferry("push", source, "--name", f"edit{number}", "--farm", "ann.json")
            if number > 0:
                self.ferry("remove", f"edit{number - 1}", "--farm", "ann.json")
        [edit] = [scene for scene in self.status()["scenes"] if scene["name"] == "ann/edit3"]
        self.assertGreater(int(edit["geometry_bytes"]), self.ROOM * 2 / 3)


class SharedVolume(FarmTest):
    BYTES = 224 * MEGABYTE

    def setUp(self):
        """Eight workers have their folders on one small file system."""
        super().setUp()
        if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
            self.skipTest("this user may not make mount namespaces")
        self.start_farm(8, memory="512MB", secure=True)
        self.ferry("token", "issue", "ann", "--secrets", self.farm.folder / "secrets", "-o", "ann.json")
        (volume := self.folder / "volume").mkdir()
        script = f'mount -t tmpfs -o size={self.BYTES} small "$0" && echo && exec cat'
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, volume]
        holder = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        prefix = ["nsenter", "--target", str(holder.pid), "--user", "--mount", "--preserve-credentials"]
        for worker in self.farm.processes("worker"):
            self.farm.kill(worker)
            worker["command"][worker["command"].index("--data-dir") + 1] = str(volume / worker["name"])
            worker["command"] = prefix + worker["command"]
            self.farm.restart(worker)
            self.addCleanup(self.farm.kill, worker)

        def are_small():
            return all(w["up"] and int(w["free_bytes"]) <= self.BYTES for w in self.status()["workers"])

        wait_until(are_small, "the workers' return")

    def test_one_worker_may_take_more_than_an_equal_part_of_an_artists_share(self):
        random = numpy.random.default_rng(0)
        write_exr(self.folder / "wall.exr", {name: random.random((2400, 2400), dtype="f4") for name in "RGB"})
        wall = [
            'Texture "wall" "spectrum" "imagemap" "string filename" "wall.exr"',
            'Material "diffuse" "texture reflectance" "wall"',
            'Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1 0] "point2 uv" [0 0 1 0 0 1] "integer indices" [0 1 2]',
        ]
        self.ferry("push", write_pbrt(self.folder, wall), "--name", "wall", "--farm", "ann.json")
