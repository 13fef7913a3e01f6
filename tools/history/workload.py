"""What the artists render. An order is {scene, shot, spp}; with the scale, that fixes its image.

The list is the same for every seed, so that runs can share their references.
"""

import json
import pathlib
import struct
import subprocess
import threading

MAIN_SCENE = "harbor-0"
SCENES = [f"harbor-{seed}" for seed in range(10)]

# Name: width, height, options, and sample counts to choose from.
SHOTS = {
    "waterfront": (160, 96, "--shot waterfront", (1, 5, 32, 32, 64)),
    "market": (96, 64, "--shot market --seed 3 --aovs albedo,normal,depth", (3, 16, 32)),
    "street": (200, 120, "--shot street --bounces 3 --crop 7,9,107,79", (8, 40, 64)),
    "aerial": (64, 33, "--shot aerial --seed 9", (64, 170)),
    "own-sky": (96, 70, "--shot {folder}/own-sky.json --bounces 4", (4, 32, 50)),
    "draft": (70, 40, "--shot aerial", (4, 16)),
    "thumbnail": (16, 16, "--shot waterfront", (1,)),
}
# So few paths that each one is a large part of its frame.
SPECKS = {f"speck-{n}": (6, 3, f"--shot street --bounces 2 --seed {n}", (1,)) for n in range(8)}
SHOTS |= SPECKS
MAIN_SHOTS = ["waterfront", "market", "street", "aerial", "own-sky"]


def choose_order(random, scene):
    """Other scenes are there for their pushes, so their frames are small."""
    shot = random.choice(MAIN_SHOTS) if scene == MAIN_SCENE else "draft"
    return {"scene": scene, "shot": shot, "spp": random.choice(SHOTS[shot][3])}


def thumbnail(scene):
    return {"scene": scene, "shot": "thumbnail", "spp": 1}


class Materials:
    """Scenes and shot files in a folder, made on first use and the same on any machine."""

    def __init__(self, ferry, folder, scale):
        self.ferry, self.folder, self.scale = str(ferry), pathlib.Path(folder), scale
        self.locks = {scene: threading.Lock() for scene in SCENES}
        self.folder.mkdir(parents=True, exist_ok=True)
        texels = [(index * 7 % 11) / 8 for index in range(16 * 8 * 3)]
        sky = b"PF\n16 8\n-1.0\n" + struct.pack(f"<{len(texels)}f", *texels)
        (self.folder / "own-sky.pfm").write_bytes(sky)
        shot = {"lights": [{"type": "environment", "image": "own-sky.pfm"}]}
        (self.folder / "own-sky.json").write_text(json.dumps(shot))

    def recipe(self, scene):
        """Regions are so small that most rays leave the worker that they were born on."""
        seed = SCENES.index(scene)
        return ["harbor", "--size", f"{10 * self.scale}MB", "--region-size", "64KB", "--seed", seed]

    def baked(self, scene):
        folder = self.folder / scene
        with self.locks[scene]:
            if not folder.exists():
                self.run("generate", *self.recipe(scene), "--threads", 2, "-o", folder)
        return folder

    def shot_options(self, order):
        width, height, options, _ = SHOTS[order["shot"]]
        size = f"{width * self.scale}x{height * self.scale}"
        words = [word.format(folder=self.folder) for word in options.split()]
        return [*words, "--resolution", size, "--spp", order["spp"]]

    def run(self, *arguments):
        result = subprocess.run([self.ferry, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"`{' '.join(result.args)}` failed:\n{result.stderr}")
        return result.stdout
