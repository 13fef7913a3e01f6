"""Random scenes as USD stages, for what glTF cannot say. Their shots are those of random_scenes.py."""

import copy

import numpy

import random_grooms
import random_movers
import random_nests
import random_networks
import random_volumes
from made_scenes import translate
from random_scenes import RandomScene
from usd_stages import BINDS, bound, material, prim, square

# Each takes the stage and the path of a material that it must define. It returns that material, and a prim.
MAKERS = [
    random_grooms.groom,
    random_movers.mover,
    random_volumes.cloud,
    random_networks.painted,
]


def placed(matrix):
    rows = tuple(map(tuple, matrix.T.tolist()))
    return f'matrix4d xformOp:transform = {rows}\nuniform token[] xformOpOrder = ["xformOp:transform"]'


class RandomStage(RandomScene):
    """Its shutter is open from time 0 to 1."""

    def write(self, wide):
        camera = prim("Camera", "camera", "double shutter:open = 0", "double shutter:close = 1")
        home = prim("Cube", "home", f"double size = {self.size}") if wide else ""
        source = self.folder / "random.usda"
        source.write_text("\n".join(["#usda 1.0", camera, home, *self.prims]))
        return source

    def add_objects(self):
        floor = square("floor", -6, -6, bound("/floor"), size=12)
        self.prims = [material("floor", "UsdPreviewSurface"), prim("Xform", "back", placed(self.where @ translate(0, 0, -2)), floor)]
        for number in range(self.random.integers(3, 9)):
            name = f"/thing_{number}"
            look, shape = self.one_of(*MAKERS)(self, f"{name}/look")
            self.prims.append(prim("Xform", name[1:], placed(self.where @ self.place()), bound(f"{name}/look"), look, shape, metadata=BINDS))
            for twin in range(self.one_of(0, 0, 3)):
                sharing = f"instanceable = true\nreferences = <{name}>"
                self.prims.append(prim("Xform", f"{name[1:]}_{twin}", placed(self.where @ self.place()), metadata=sharing))
            self.names.append(f"{name}*")
        self.add_nest()

    def add_nest(self):
        """It has random numbers of its own."""
        fork = copy.copy(self)
        fork.random = numpy.random.Generator(self.random.bit_generator.jumped())
        if fork.chance(0.5):
            maker = fork.one_of(*MAKERS)
            look, shape = maker(fork, "/thing_nest/look")
            nest = random_nests.nest(fork, shape, may_add_cubes=maker is not random_volumes.cloud)
            where = placed(self.where @ fork.place())
            self.prims.append(prim("Xform", "thing_nest", where, bound("/thing_nest/look"), look, nest, metadata=BINDS))

    def subsurface(self):
        return super().subsurface() | {"name": "*"}  # A stage's names are of objects, not of materials.

    def override(self):
        return self.for_material(super().override() | self.some_of(0.2, hair=self.chance(0.7), hair_melanin=self.share()))

    def solid(self):
        return self.for_material(super().solid())

    @staticmethod
    def for_material(change):
        return change | {"name": change["name"] if change["name"] == "*" else change["name"].replace("*", "/look")}

    def light(self):
        return super().light() | self.some_of(0.4, motion=random_movers.light_keys(self))

    def make_shot(self):
        shot = super().make_shot()
        return shot | self.some_of(0.4, aovs=[*shot["aovs"], "motion"], shutter=self.one_of(0, 0.3, 0.7))

    def some_things(self):
        return "/thing_*"

    def samples(self, declaration, values, reach):
        """An attribute of points, which may stand still."""
        keys = self.one_of(1, 2, 3, 5)
        steps = self.random.normal(0, reach, (keys, *values.shape)).cumsum(0)
        rows = (list(map(tuple, (values + step).tolist())) for step in steps)
        return f"{declaration}.timeSamples = {dict(zip(numpy.linspace(0, 1, keys).tolist(), rows))}"
