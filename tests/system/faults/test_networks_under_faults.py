"""Shading networks on a farm: their bake, and lookups that wait for one another while a worker dies."""

import json
import unittest.mock

import numpy
import OpenImageIO

import random_networks
import random_stages
from farm import FarmTest
from usd_stages import CAMERA, bound, material, shader, square

LINKS = 6


class DependentLookups(FarmTest):
    processors = 4

    def test_they_park_and_give_the_same_bits_though_a_worker_dies(self):
        self.wheel_python("usd")
        nodes = [shader("n0", "ND_geompropvalue_vector3", 'string geomprop = "rest"')]
        for link in range(LINKS):
            texels = numpy.random.default_rng(link).integers(0, 256, (700, 700, 3), numpy.uint8)
            OpenImageIO.ImageBuf(texels).write(str(self.folder / f"{link}.tga"))
            # Its derivative is zero, so every lookup is of the finest level.
            nodes.append(shader(f"big{link}", "ND_multiply_vector3FA", f"float3 in1 <- n{link}.out", "float in2 = 999"))
            nodes.append(shader(f"uv{link}", "ND_worleynoise3d_vector2", f"float3 position <- big{link}.out", "int style = 1"))
            nodes.append(shader(f"n{link + 1}", "ND_image_color3", f"asset file = @{link}.tga@", f"float2 texcoord <- uv{link}.out"))
        nodes.append(shader("plain", "ND_image_float", "asset file = @0.tga@"))
        inputs = f"color3f base_color <- n{LINKS}.out", "float specular_roughness <- plain.out"
        rest = 'float3[] primvars:rest = [(0, 0, 0), (1, 0, 2), (1, 1, 0), (0, 1, 1)] (interpolation = "vertex")'
        cards = [square(f"s{x}_{y}", x, y, bound("/m"), rest) for x in range(8) for y in range(4)]
        look = material("m", "ND_standard_surface_surfaceshader", *inputs, nodes=nodes)
        self.ferry("bake", self.write("stage.usda", "\n".join(["#usda 1.0", CAMERA, look, *cards])), "-o", "baked", "--region-size", "4KB")

        arguments = "baked", *self.lasting("baked", ("--resolution", "256x128", "--spp", 64), cpu_seconds=2.5)
        self.start_farm(4, memory="48MB", replicas="off")
        job = self.detach(*arguments)
        self.await_progress(job, 0.01)
        self.farm.kill(self.farm.processes("worker")[0])
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(*arguments))


class Pushes(FarmTest):
    processors = 2

    def test_the_farm_bakes_networks_and_tables_as_one_machine_does(self):
        self.wheel_python("usd")
        self.start_farm(2)
        for seed in (101, 104):
            with unittest.mock.patch.object(random_stages, "MAKERS", [random_networks.painted]):
                source = random_stages.RandomStage(seed, self.folder, seed % 2 == 0).source
            self.ferry("bake", source, "-o", "baked", "--region-size", "256KB")
            pushed = self.ferry("push", source, "--region-size", "256KB")
            self.assertIn(json.loads(self.ferry("info", "baked", "--json").stdout)["id"], pushed.stdout + pushed.stderr)
