"""Random passes and settings of random stages, under a shot file of patterns, give the same bits however they are read.

FERRY_RANDOM_SEEDS=FIRST-END chooses other seeds than the usual ones.
"""

import json
import os

from farm import FarmTest
from made_scenes import MadeSceneTest
from random_stages import RandomStage
from usd_stages import prim

SEEDS = range(*map(int, os.environ.get("FERRY_RANDOM_SEEDS", "0-2").split("-")))
PASSES = ("one", "other")


def collection(scene, name):
    chosen = [path.rstrip("*") for path in scene.names if scene.chance(0.4)] or ["/back"]
    rules = f"rel collection:{name}:{scene.one_of('includes', 'excludes')} = [{', '.join(f'<{path}>' for path in chosen)}]"
    expression = scene.one_of("{}", "~({})").format(" ".join(f"{path}{scene.one_of('', '*')}//" for path in chosen))
    by_expression = f'uniform bool collection:{name}:includeRoot = 0\nuniform pathExpression collection:{name}:membershipExpression = "{expression}"'
    return scene.one_of(rules, by_expression)


def add_passes(scene):
    def render_pass(name):
        kinds = [kind for kind in ("cameraVisibility", "renderVisibility", "prune") if scene.chance(0.3)]
        source = f"rel renderSource = </Render/{scene.one_of('wide', 'tall')}>"
        return prim("RenderPass", name, source, *(collection(scene, kind) for kind in ("matte", *kinds)))

    sizes = {"wide": (37, 20), "tall": (20, 35)}
    settings = (prim("RenderSettings", name, f"rel camera = </camera>\nuniform int2 resolution = {size}") for name, size in sizes.items())
    scene.source.write_text(scene.source.read_text() + prim("Scope", "Render", *settings, *map(render_pass, PASSES)))


def changes_by_patterns(scene):
    """It gives the lights of the scene's shot their names."""
    for number, light in enumerate(scene.shot["lights"]):
        light["name"] = f"/rig/{'ab'[number % 2]}{number}"
    return {
        "lights": {scene.one_of("/rig", "/rig/a*", "*1", "/rig/?0"): {"exposure": scene.one_of(-1, 2)}},
        "materials": [{"name": scene.one_of("*", "/thing_?/look", "*look"), "roughness": scene.share()}],
        "objects": [{"name": scene.one_of("/back", "/b?ck/*"), "holdout": scene.chance(0.5)}],
    }


class Passes(FarmTest, MadeSceneTest):
    def test_one_by_one_from_the_stage_they_equal_those_that_are_baked_together_on_a_farm(self):
        self.wheel_python("usd")
        self.start_farm(3, replicas="off")
        for seed in SEEDS:
            with self.subTest(seed=seed):
                scene = RandomStage(seed, self.folder)
                add_passes(scene)
                changes = self.write("changes.json", json.dumps(changes_by_patterns(scene)))
                for key in ("resolution", "shutter"):
                    scene.shot.pop(key, None)
                shots = ("--shot", self.write_shot(**scene.shot), "--shot", changes)
                choices = scene.one_of((), ("--settings", "tall"))
                self.ferry("bake", scene.source, *choices, "--pass", PASSES[0], "--pass", PASSES[1], "-o", "cut", "--region-size", "4KB", "--threads", 2)
                for name in PASSES:
                    reference = self.reference(scene.source, *choices, "--pass", name, *shots)
                    self.assert_farm_renders(("cut", "--pass", name, *shots), reference)
