"""Times `ferry push` of a studio's source files, as one of its readers. Run the same steps at the same
time on every reader's machine. They need no shared file system, but must use the same --folder.

  make     writes this reader's share of the files
  push     pushes the scene, with none of its files in the page cache
  texture  changes one texture, and pushes
  mesh     changes one mesh, and pushes
  frames   times a few frames on the otherwise idle farm (the first reader only)
  beside   changes a quarter of the textures, and pushes, while the first reader times frames
  bake     times `ferry bake` of the same files, and watches its disk (a lone reader only)
"""

import argparse
import concurrent.futures
import os
import pathlib
import random
import resource
import shutil
import subprocess
import time

from studio_source import EPOCH, StudioSource

ROOT = pathlib.Path(__file__).resolve().parents[1]
STEPS = ("make", "push", "texture", "mesh", "frames", "beside", "bake")


def children_cpu():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


class Reader:
    def __init__(self, options):
        self.options, self.folder = options, options.folder.resolve()
        self.place = [int(number) for number in options.reader.split("/")]
        self.source = StudioSource(options.gigabytes * 1e9, options.seed, options.texture_side)
        self.name = f"ingest-{options.seed}"
        for file in self.source.images + self.source.meshes:
            if (self.folder / file.name).exists():
                file.version = max(0, int((self.folder / file.name).stat().st_mtime) - EPOCH)

    def ferry(self, *arguments):
        done = subprocess.run([self.options.ferry, *map(str, arguments)], capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(f"ferry {arguments[0]} failed: {done.stderr[-2000:]}")
        return done

    def timed(self, label, size, *arguments):
        began, cpu = time.monotonic(), children_cpu()
        done = self.ferry(*arguments)
        seconds = time.monotonic() - began
        rate = f", {size / 1e9:.1f} GB at {size / 1e6 / seconds:.0f} MB/s" if size else ""
        said = [line for line in done.stderr.splitlines() if line.startswith(("Read", "Sent", "warn", "Baked", "The second"))]
        identity = done.stdout.split()[-1][:8] if done.stdout else ""
        print(f"{label}: {seconds:.1f} s{rate}, {children_cpu() - cpu:.0f} CPU s. {identity}", *said, flush=True)

    def make(self):
        self.source.write(self.folder, *self.place)

    def forget_files(self):
        for file in self.source.share(*self.place):
            with open(self.folder / file.name, "rb") as opened:
                os.fsync(opened.fileno())
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def time_push(self, label, size=0):
        place = ("--reader", self.options.reader, "--copies")
        farm = ("--farm", self.options.farm, "--name", self.name)
        self.timed(label, size, "push", self.folder / "scene.pbrt", *place, *farm)

    def change(self, files):
        for file in files:
            file.version += 1
        self.make()

    def push(self):
        self.time_push("push", self.source.bytes)

    def texture(self):
        self.change([max(self.source.images, key=lambda image: image.weight)])
        self.time_push("the largest texture changed")

    def mesh(self):
        self.change([max(self.source.meshes, key=lambda mesh: mesh.weight)])
        self.time_push("the largest mesh changed")

    def time_frame(self, scene):
        began = time.monotonic()
        frame = ("--spp", self.options.spp, "--seed", random.randrange(1 << 30), "-o", self.folder / "frame.exr")
        self.ferry("submit", scene, *frame, "--farm", self.options.farm)
        return f"{time.monotonic() - began:.1f}"

    def frames(self):
        if self.place[0] == 0:
            print("frames alone, the first cold:", *(self.time_frame(self.name) for _ in range(4)), "s", flush=True)

    def beside(self):
        changed = self.source.images[::4]
        self.change(changed)
        with concurrent.futures.ThreadPoolExecutor() as threads:
            push = threads.submit(self.time_push, "push beside frames", sum(file.layout()[1] for file in changed))
            times = []
            while self.place[0] == 0 and not push.done():
                times.append(self.time_frame(self.name))
            push.result()
        if times:
            print("frames beside it:", *times, "s", flush=True)

    def bake(self):
        self.forget_files()
        baked = self.folder / "baked"
        free = least = shutil.disk_usage(self.folder).free
        with concurrent.futures.ThreadPoolExecutor() as threads:
            bake = threads.submit(self.timed, "bake", self.source.bytes, "bake", self.folder / "scene.pbrt", "-o", baked)
            while not concurrent.futures.wait([bake], 0.2).done:
                least = min(least, shutil.disk_usage(self.folder).free)
            bake.result()
        print(f"the bake's disk, at its most: {(free - least) / 1e9:.1f} GB", flush=True)
        shutil.rmtree(baked)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP")
    parser.add_argument("--folder", type=pathlib.Path, required=True, help="for the source files; it is left there")
    parser.add_argument("--farm", help="the farm's file")
    parser.add_argument("--reader", default="0/1", metavar="I/N", help="I is from 0 to N - 1")
    parser.add_argument("--gigabytes", type=float, default=100, help="of source, over all the readers")
    parser.add_argument("--seed", type=int, default=0, help="another gives other files, and another scene")
    parser.add_argument("--texture-side", type=int, choices=(256, 512, 1024, 2048, 4096), default=4096, help="of most textures")
    parser.add_argument("--spp", type=int, default=64, help="of the frames, which are 1920 x 1080")
    parser.add_argument("--ferry", default=ROOT / "build/ferry")
    options = parser.parse_args()
    reader = Reader(options)
    for step in options.steps:
        getattr(reader, step)()
        if step == "make":
            reader.forget_files()


if __name__ == "__main__":
    main()
