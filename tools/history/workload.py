"""What the artists render. An order is {scene, shot, spp}; with the scale, that fixes its image.

The list is the same for every seed, so that runs can share their references.
"""

import functools
import itertools
import json
import pathlib
import random
import struct
import subprocess
import threading

from menagerie import LIGHTINGS, PRODUCTION_VIEWS, VIEWS, menagerie_source, write_relit_shots
from stage import plate_source, stage_source

MAIN_SCENE = "harbor-0"
SCENES = [f"harbor-{seed}" for seed in range(10)]
# These come and go. The first shares blobs with those that stay, and the yards, which are pushed as
# source, are edits of each other.
PASSING_HARBORS = ["harbor-10"]
YARDS = [f"yard-{edit}" for edit in range(3)]
# Overlapping instances of big prototypes, as large as the recorder is told to make it. Its purpose is
# to fill the workers' memory.
GROVE = "grove"
# Tiny edits of one file, which go under names that are not their own.
PROPS = [f"prop-{edit}" for edit in range(4)]
# Many files, for several readers to share. The last comes only once the faults are over.
*QUARRIES, LATE_QUARRY = [f"quarry-{edit}" for edit in range(4)]
MENAGERIE = "menagerie"
PRODUCTION = "production"
WALK = "walk"  # An animated USD stage, of which each frame is a scene.
PLATE = "plate"  # One frame of a stage, baked for a compositor's layers.
SOURCES = [*YARDS, *PROPS, GROVE, *QUARRIES, LATE_QUARRY, MENAGERIE, WALK, PLATE]
# The farm meets these only once the faults are over. The first is pushed, and the second generated.
LATE_HARBORS = ["harbor-11", "harbor-12"]
HARBORS = SCENES + PASSING_HARBORS + LATE_HARBORS

# Name: width, height, options, and sample counts to choose from.
SHOTS = {
    "waterfront": (160, 96, "--shot waterfront", (1, 5, 32, 32, 64)),
    "market": (96, 64, "--shot market --seed 3 --aovs albedo,normal,depth", (3, 16, 32)),
    "street": (200, 120, "--shot street --bounces 3 --crop 7,9,107,79", (8, 40, 64)),
    "aerial": (64, 33, "--shot aerial --seed 9", (64, 170)),
    "own-sky": (96, 70, "--shot {folder}/own-sky.json --bounces 4", (4, 32, 50)),
    "draft": (70, 40, "--shot aerial", (4, 16)),
    "layers": (64, 40, "--shot {folder}/layers.json --bounces 3", (3, 5, 32, 40, 70)),
    "yard": (70, 40, "--aovs cryptomatte", (4, 16)),
    "prop": (40, 24, "--bounces 2", (512,)),
    "grove": (96, 64, "--bounces 3", (4, 16)),
    "strip": (460, 36, "--shot waterfront --bounces 2 --aovs albedo,normal", (1, 3)),  # Three blocks.
    "poster": (512, 256, "--shot waterfront --bounces 2", (1,)),
    "thumbnail": (16, 16, "--shot waterfront", (1,)),
}
# So few paths that each one is a large part of its frame.
SPECKS = {f"speck-{n}": (6, 3, f"--shot street --bounces 2 --seed {n}", (1,)) for n in range(8)}
# Frames that are finished and then left alone. Each has its own shot, and three share a sky.
KEEPSAKE_SKIES = 100
KEEPSAKES = {
    f"keepsake-{n}": (70, 34, f"--shot {{folder}}/sky-{n // 3}.json --bounces 1 --seed {n}", (1, 3))
    for n in range(3 * KEEPSAKE_SKIES)
}
# Few pixels, in tiles enough for every worker to keep some.
RIBBONS = {f"ribbon-{n}": (512, 2, f"--shot street --bounces 1 --seed {n}", (1,)) for n in range(20)}
# What `ferry live` is shown in turn, and the frames of a sequence.
LOOK_SAMPLES, PAN_SAMPLES = 6, 3
LOOKS = {f"look-{n}": (96, 64, f"--shot {{folder}}/look-{n}.json", ()) for n in range(6)}
PANS = {f"pan-{n}": (70, 40, f"--shot {{folder}}/pan.json --frames {n}", ()) for n in range(1, 7)}
RELIGHTS = {
    f"{view}-{n}": (96, 64, f"--shot {{folder}}/{view}-{n}.json", (4, 12))
    for view, n in itertools.product(VIEWS | PRODUCTION_VIEWS, range(LIGHTINGS))
}
STEPS = {f"step-{n}": (70, 40, f"--time {n}", ()) for n in range(1, len(PANS) + 1)}
BLURS = {f"blur-{n}": (70, 40, f"--time {n} --shot {{folder}}/blur.json", ()) for n in range(1, len(PANS) + 1)}
# Two lightings of one view with a light cache, a crop of one, and the other with `deep`. The paths are stated, so none is a draft.
CACHED = {
    "cached": (96, 64, "--shot {folder}/cached.json", (3, 8)),
    "cached-crop": (96, 64, "--shot {folder}/cached.json --crop 9,5,70,41", (3, 8)),
    "cached-relit": (96, 64, "--shot {folder}/cached-relit.json", (3, 8)),
    "cached-deep": (96, 64, "--shot {folder}/cached-relit.json --light-cache deep", (3, 8)),
}
CACHED_PANS = {f"cached-pan-{n}": (70, 40, f"--shot {{folder}}/cached-pan.json --frames {n}", ()) for n in range(1, len(PANS) + 1)}
# Two lightings of the plate with a compositor's layers, a crop of one, and the other with a light cache.
COMPS = {
    "comp": (96, 64, "--shot {folder}/comp.json", (3, 8, 70)),
    "comp-crop": (96, 64, "--shot {folder}/comp.json --crop 9,5,70,41", (3, 70)),
    "comp-relit": (96, 64, "--shot {folder}/comp-relit.json", (3, 8, 70)),
    "comp-cached": (96, 64, "--shot {folder}/comp-cached.json", (3, 8)),
}
DEEP_PANS = {f"deep-pan-{n}": (70, 40, f"--shot {{folder}}/deep-pan.json --frames {n}", ()) for n in range(1, len(PANS) + 1)}
DEEP_STEPS = {f"deep-step-{n}": (70, 40, f"--time {n} --shot {{folder}}/deep-step.json", ()) for n in range(1, len(PANS) + 1)}
SHOTS |= CACHED | CACHED_PANS | COMPS | DEEP_PANS | DEEP_STEPS
SHOTS |= SPECKS | KEEPSAKES | RIBBONS | LOOKS | PANS | RELIGHTS | STEPS | BLURS
# A sequence's shot file, with its scene and what each frame must equal. What `ferry shot` printed changes nothing.
SEQUENCES = {"pan": (MAIN_SCENE, PANS), "printed": (WALK, STEPS), "empty": (WALK, STEPS), "blur": (WALK, BLURS)}
SEQUENCES["cached-pan"] = (MAIN_SCENE, CACHED_PANS)
DEEP_SEQUENCES = {"deep-pan": (MAIN_SCENE, DEEP_PANS), "deep-step": (WALK, DEEP_STEPS)}
SEQUENCES |= DEEP_SEQUENCES
MAIN_SHOTS = ["waterfront", "market", "street", "aerial", "own-sky"]

LAYERS = {
    "aovs": ["light_groups", "cryptomatte"],
    "lights": [
        {"type": "distant", "group": "sun", "direction": [1, -2, -1], "irradiance": 5, "angle": 2},
        {"type": "sphere", "group": "lamp", "center": [0, 12, -40], "radiance": 300},
        {"type": "environment", "radiance": 0.2},
    ],
    "materials": [{"name": "*", "roughness": 0.4}],
}
PAN = {
    "bounces": 2,
    "seed": {"keys": {"1": 1, "6": 6}},
    "camera": {"fov": {"keys": {"1": 30, "6": 60}}},
}
CACHE = {"base": "market", "bounces": 4, "light_cache": "on", "light_cache_paths": 16384}
CATCHER = {
    "bounces": 3,
    "transparent_sky": True,
    "objects": [{"name": "/ground", "shadow_catcher": True}],
    "aovs": ["deep", "cryptomatte_material", "cryptomatte_asset", "cryptomatte_instance", "closest_depth"],
}
COMP = CATCHER | {"aovs": [*CATCHER["aovs"], "uv", "closest_rest", "primvar:dirt"]}
COMP_FILES = {
    "comp": COMP,
    "comp-relit": COMP | {"lights": LAYERS["lights"]},
    "comp-cached": COMP | {"light_cache": "on", "light_cache_paths": CACHE["light_cache_paths"]},
    "deep-pan": PAN | {"aovs": ["deep", "cryptomatte_material"]},
    "deep-step": CATCHER,
}


def choose_order(dice, scene):
    """Other scenes are there for their pushes, so their frames are small."""
    if scene == MAIN_SCENE:
        return order_of(dice, scene, dice.choice(MAIN_SHOTS))
    if scene == GROVE:
        return order_of(dice, scene, "grove")
    return order_of(dice, scene, "yard" if scene in YARDS + QUARRIES else "draft")


def order_of(dice, scene, shot):
    return {"scene": scene, "shot": shot, "spp": dice.choice(SHOTS[shot][3])}


def thumbnail(scene):
    return {"scene": scene, "shot": "thumbnail", "spp": 1}


def yard_source(edit, scale):
    """Rough, textured ground with instances on it. Each edit raises another patch."""
    side = 96 * scale
    points, uvs, corners = [], [], []
    for z, x in itertools.product(range(side + 1), repeat=2):
        raised = edit and (x // 16, z // 16) == (edit, 2)
        points += [x, (x * x + 3 * z * z + x * z) % 7 / 8 + 3 * raised, z]
        uvs += [x / 32, z / 32]
        if x < side and z < side:
            here, below = z * (side + 1) + x, (z + 1) * (side + 1) + x
            corners += [here, below, here + 1, here + 1, below, below + 1]
    points, uvs, corners = (" ".join(map(str, numbers)) for numbers in (points, uvs, corners))
    tent = 'AttributeBegin Translate {} 1 {} ObjectInstance "tent" AttributeEnd'
    tents = "\n".join(tent.format(n * 37 % side, n * 59 % side) for n in range(40))
    return f"""
LookAt {side // 2} {side // 2} {-side // 4}  {side // 2} 0 {side // 3}  0 1 0
Camera "perspective" "float fov" 45
WorldBegin
LightSource "infinite" "rgb L" [0.4 0.5 0.6]
LightSource "distant" "point3 from" [1 2 0] "point3 to" [0 0 0] "rgb L" [3 3 2]
Texture "soil" "spectrum" "imagemap" "string filename" "own-sky.pfm"
ObjectBegin "tent"
Shape "trianglemesh" "point3 P" [0 0 0 4 0 0 2 0 4 2 6 2] "integer indices" [0 1 3 1 2 3 2 0 3]
ObjectEnd
{tents}
Material "diffuse" "texture reflectance" "soil"
Shape "trianglemesh" "point3 P" [{points}] "point2 uv" [{uvs}] "integer indices" [{corners}]
"""


def prop_source(edit):
    """The edits have the same camera and lights, and so the same shot."""
    return f"""
LookAt 0 0 -5  0 0 0  0 1 0
Camera "perspective" "float fov" 45
WorldBegin
LightSource "infinite" "rgb L" [1 1 1]
Shape "trianglemesh" "point3 P" [-3 -3 1  3 -3 1  0 3 1] "integer indices" [0 1 2]
Shape "trianglemesh" "point3 P" [{edit / 4 - 1} -1 0  1 -1 0  0 1 0] "integer indices" [0 1 2]
"""


def write_sky(folder, name, haze):
    """An image, and a shot that is lit by it."""
    texels = [(index * 7 % 11) / 8 + haze for index in range(16 * 8 * 3)]
    sky = b"PF\n16 8\n-1.0\n" + struct.pack(f"<{len(texels)}f", *texels)
    (folder / f"{name}.pfm").write_bytes(sky)
    shot = {"lights": [{"type": "environment", "image": f"{name}.pfm"}]}
    (folder / f"{name}.json").write_text(json.dumps(shot))


def write_look(folder, number):
    """Two looks differ only in their skies' texels."""
    sky = {"type": "environment", "group": "sky", "image": f"sky-{number}.pfm"}
    shot = {"bounces": 2, "aovs": ["light_groups"], "camera": {"fov": 40 + number // 2}}
    (folder / f"look-{number}.json").write_text(json.dumps(shot | {"lights": [sky]}))


def write_cloud(file, count, dice):
    """A PLY file of small triangles."""
    header = f"ply\nformat binary_little_endian 1.0\nelement vertex {3 * count}\n"
    header += "".join(f"property float {axis}\n" for axis in "xyz")
    header += f"element face {count}\nproperty list uchar int vertex_indices\nend_header\n"
    centres = ([dice.uniform(-2, 2) for _ in "xyz"] for _ in range(count))
    points = [x + dice.uniform(-0.06, 0.06) for centre in centres for x in centre * 3]
    faces = b"".join(struct.pack("<B3i", 3, n, n + 1, n + 2) for n in range(0, 3 * count, 3))
    file.write_bytes(header.encode() + struct.pack(f"<{len(points)}f", *points) + faces)


def write_quarry(folder, scene):
    """Nine textured heaps in files of their own. Each edit shares six with the next."""
    edit = [*QUARRIES, LATE_QUARRY].index(scene)
    lines = ['LookAt 0 8 -14  0 0 0  0 1 0 Camera "perspective" "float fov" 50', "WorldBegin"]
    lines.append('LightSource "infinite" "rgb L" [1 1 1]')
    for heap in range(3 * edit, 3 * edit + 9):
        if not (folder / f"heap-{heap}.ply").exists():
            write_cloud(folder / f"heap-{heap}.ply", 4000 + 200 * heap, random.Random(heap))
        lines.append(f'Texture "{heap}" "spectrum" "imagemap" "string filename" "sky-{heap}.pfm"')
        lines.append(f'AttributeBegin Translate {heap % 3 * 4 - 4} 0 {heap // 3 % 3 * 4 - 4}')
        lines.append(f'Material "diffuse" "texture reflectance" "{heap}"')
        lines.append(f'Shape "plymesh" "string filename" "heap-{heap}.ply" AttributeEnd')
    (folder / f"{scene}.pbrt").write_text("\n".join(lines))


def write_grove(folder, megabytes):
    """Twelve clouds of small triangles, of uneven size, each scattered all over one field."""
    dice = random.Random(1)
    lines = ['LookAt 0 30 -70  0 0 0  0 1 0 Camera "perspective" "float fov" 50', "WorldBegin"]
    lines.append('LightSource "infinite" "rgb L" [1 1 1]')
    for kind in range(1, 13):
        count = megabytes * 320 * kind  # A triangle bakes to about 45 bytes.
        write_cloud(folder / f"tree-{kind}.ply", count, dice)
        shape = f'Shape "plymesh" "string filename" "tree-{kind}.ply"'
        lines.append(f'ObjectBegin "{kind}" {shape} ObjectEnd')
    for number in range(2400):
        place = f"Translate {dice.uniform(-60, 60):.2f} 0 {dice.uniform(-60, 60):.2f}"
        lines.append(f'AttributeBegin {place} ObjectInstance "{number % 12 + 1}" AttributeEnd')
    (folder / f"{GROVE}.pbrt").write_text("\n".join(lines))


class Materials:
    """Scenes and shot files in a folder, made on first use and the same on any machine."""

    def __init__(self, ferry, folder, scale, grove_megabytes):
        self.ferry, self.folder, self.scale = str(ferry), pathlib.Path(folder), scale
        self.locks = {scene: threading.Lock() for scene in [*HARBORS, *SOURCES, PRODUCTION]}
        self.scene_id = functools.cache(self.read_scene_id)
        self.folder.mkdir(parents=True, exist_ok=True)
        write_sky(self.folder, "own-sky", 0)
        for number in range(KEEPSAKE_SKIES):
            write_sky(self.folder, f"sky-{number}", (number + 1) / 128)
        (self.folder / "layers.json").write_text(json.dumps(LAYERS))
        for edit, yard in enumerate(YARDS):
            (self.folder / f"{yard}.pbrt").write_text(yard_source(edit, scale))
        for edit, prop in enumerate(PROPS):
            (self.folder / f"{prop}.pbrt").write_text(prop_source(edit))
        for number in range(len(LOOKS)):
            write_look(self.folder, number)
        (self.folder / "pan.json").write_text(json.dumps(PAN))
        relit = {"aovs": LAYERS["aovs"], "lights": LAYERS["lights"]}
        for name, keys in {"cached": {}, "cached-relit": relit, "cached-pan": {"seed": PAN["seed"]}}.items():
            (self.folder / f"{name}.json").write_text(json.dumps(CACHE | keys))
        for quarry in (*QUARRIES, LATE_QUARRY):
            write_quarry(self.folder, quarry)
        (self.folder / f"{MENAGERIE}.pbrt").write_text(menagerie_source())
        write_relit_shots(self.folder)
        self.source(WALK).write_text(stage_source(len(STEPS)))
        self.source(PLATE).write_text(plate_source())
        for name, shot in COMP_FILES.items():
            (self.folder / f"{name}.json").write_text(json.dumps(shot))
        (self.folder / "empty.json").write_text("{}")
        (self.folder / "blur.json").write_text(json.dumps({"shutter": 0.9}))
        if grove_megabytes:
            write_grove(self.folder, grove_megabytes)

    def source(self, scene: str) -> pathlib.Path:
        return self.folder / f"{scene}.{'usda' if scene in (WALK, PLATE) else 'pbrt'}"

    def shot_file(self, name: str) -> pathlib.Path:
        """The printed one is made when it is wanted, since that takes the USD wheel."""
        file = self.folder / f"{name}.json"
        if name == "printed":
            file.write_text(self.run("shot", self.source(WALK)))
        return file

    def recipe(self, scene):
        """Regions are so small that most rays leave the worker that they were born on."""
        if scene in SOURCES:
            layers = ["--bake-layers", "uv,rest,primvar:dirt,cryptomatte_asset,cryptomatte_instance"]
            return [self.source(scene), "--region-size", "64KB", *layers * (scene == PLATE)]
        if scene == PRODUCTION:
            return ["harbor", "--size", f"{10 * self.scale}MB", "--region-size", "256KB", "--production"]
        seed = HARBORS.index(scene)
        return ["harbor", "--size", f"{10 * self.scale}MB", "--region-size", "64KB", "--seed", seed]

    def baked(self, scene):
        folder = self.folder / scene
        with self.locks[scene]:
            if not folder.exists():
                verb = "bake" if scene in SOURCES else "generate"
                self.run(verb, *self.recipe(scene), "--threads", 2, "-o", folder)
        return folder

    def read_scene_id(self, scene):
        return json.loads(self.run("info", self.baked(scene), "--json"))["id"]

    def resolution(self, shot):
        width, height, *_ = SHOTS[shot]
        return f"{width * self.scale}x{height * self.scale}"

    def shot_options(self, order):
        words = [word.format(folder=self.folder) for word in SHOTS[order["shot"]][2].split()]
        return [*words, "--resolution", self.resolution(order["shot"]), "--spp", order["spp"]]

    def run(self, *arguments):
        result = subprocess.run([self.ferry, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"`{' '.join(result.args)}` failed:\n{result.stderr}")
        return result.stdout
