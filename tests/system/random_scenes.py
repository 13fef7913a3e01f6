"""Small random scenes and shots that use every feature, with awkward values. A seed decides all of one."""

import dataclasses

import numpy
import OpenImageIO
from made_scenes import Gltf, ball, camera, cube, lambert, moved, rotate, scale, shear, square, translate

AOVS = ["albedo", "normal", "depth", "position", "diffuse", "specular", "emission", "light_groups", "cryptomatte"]
CLOSEST = ["closest_normal", "closest_depth", "closest_position", "closest_motion"]
PATHS = ["direct", "specular_indirect", "transmission", "sss", "volume", "caustics=CDS+L"]
PROFILE = "IESNA:LM-63-2002\nTILT=NONE\n1 -1 1 3 1 1 2 0 0 0\n1 1 10\n0 60 120\n0\n3 1 0\n"


class RandomScene:
    def __init__(self, seed, folder, wide=False):
        """A wide scene stands far from zero, where it has one more ball."""
        self.random = numpy.random.default_rng(seed)
        self.folder = folder
        self.size = self.one_of(1, 1, 1, 1e-4, 3e4)
        self.where = scale(self.size) @ translate(*self.one_of((0, 0, 0), (0, 0, 0), (900, -40, 300)))
        self.gltf = Gltf()
        self.names = []
        if wide:
            self.gltf.add(ball(30), lambert(0.5), scale(self.size))
            self.where = scale(self.size) @ translate(*self.random.normal(size=3) * self.one_of(3e5, 4e6))
        self.add_objects()
        self.source = self.write(wide)
        self.shot = self.make_shot()

    def rig(self):
        """Adds blockers, barn doors, moving lights and light path expressions to its shot."""
        self.shot["lights"] = [light | self.rigging(light) for light in self.shot["lights"]]
        self.shot["aovs"] += [name for name in PATHS if self.chance(0.2)]
        # A quarter of the scenes have some of these. They follow the seed, so that they change no other choice.
        seed = self.shot["seed"]
        self.shot["aovs"] += [name for bit, name in enumerate(CLOSEST, 2) if seed % 4 == 0 and seed >> bit & 1]
        self.shot["aovs"] += ["cryptomatte_material"] * (seed % 4 == 1)
        # So do the shadow catchers, which a third of the scenes have.
        if seed % 3 == 0:
            catchers = [{"name": name, "shadow_catcher": True} for bit, name in enumerate([*self.names, "lights", "fog"]) if seed >> (8 + bit % 40) & 1]
            self.shot["objects"] = self.shot.get("objects", []) + catchers
        self.shot["aovs"] += ["deep"] if seed % 3 == 0 else []

    def write(self, wide):
        return self.gltf.write(self.folder)

    def one_of(self, *choices):
        return choices[self.random.integers(len(choices))]

    def chance(self, probability):
        return bool(self.random.random() < probability)

    def some_of(self, probability, **values):
        return {key: value for key, value in values.items() if self.chance(probability)}

    def share(self):
        return self.one_of(0, 1, 1e-7, 0.045, *self.random.random(4))

    def color(self):
        return [self.share() for _ in range(3)] if self.chance(0.5) else self.random.uniform(0.5, 1, 3).tolist()

    def point(self):
        """Half lie on a lattice, so that many things touch or coincide."""
        point = self.random.uniform(-2, 2, 3)
        return point.round() if self.chance(0.5) else point

    def texture(self):
        sides = self.one_of((1, 1), (3, 70), (40, 40), (130, 67))
        texels = self.random.integers(0, 256, (*sides, 4))
        return self.gltf.texture(255 * (texels > 100) if self.chance(0.4) else texels) | self.some_of(0.2, texCoord=1)

    def textures(self, *keys):
        return {key: self.texture() for key in keys if self.chance(0.25)}

    def material(self, name):
        base = {"baseColorFactor": [*self.color(), self.one_of(1, 0.6)], "metallicFactor": self.one_of(0, 0, 1, 0.5)}
        base |= {"roughnessFactor": self.one_of(0, self.share())}
        base |= self.textures("baseColorTexture", "metallicRoughnessTexture")
        extensions = self.some_of(
            0.25,
            ior={"ior": self.one_of(1, 1.001, 1.5, 4)},
            specular={"specularFactor": self.share(), "specularColorFactor": self.color()},
            clearcoat={"clearcoatFactor": self.share(), "clearcoatRoughnessFactor": self.share()},
            sheen={"sheenColorFactor": self.color(), "sheenRoughnessFactor": self.share()},
            anisotropy={"anisotropyStrength": self.share(), "anisotropyRotation": self.share()},
            diffuse_transmission={"diffuseTransmissionFactor": self.share()},
        )
        if self.chance(0.5):
            extensions |= {"transmission": {"transmissionFactor": self.one_of(1, 1, 0.5)}}
            extensions |= self.some_of(0.5, volume={"thicknessFactor": 1})
        material = {"name": name, "pbrMetallicRoughness": base, "doubleSided": self.chance(0.5)}
        material["alphaMode"] = self.one_of("OPAQUE", "OPAQUE", "OPAQUE", "MASK", "BLEND")
        material["extensions"] = {f"KHR_materials_{key}": value for key, value in extensions.items()}
        if self.chance(0.2):
            material |= {"emissiveFactor": self.color()} | self.textures("emissiveTexture")
        return material | self.textures("normalTexture")

    def shape(self):
        shape = self.one_of(square(), square(14), cube(), cube(5), ball(4), ball(20))
        normals = self.one_of(None, shape.positions + (0, 1e-3, 0), self.random.normal(size=shape.positions.shape))
        return dataclasses.replace(shape, normals=normals, second_uvs=3 * shape.uvs[:, ::-1])

    def place(self):
        turn = rotate(self.one_of(0, 90, self.random.uniform(0, 360)), *self.one_of((1, 0, 0), self.random.normal(size=3)))
        sizes = scale(*self.random.choice([1, 1, 0.5, 2, -1, 0.01], 3))
        return translate(*self.point()) @ turn @ shear(self.one_of(0, 0, 0.7)) @ sizes

    def add_objects(self):
        self.add("floor", square(24), lambert(0.6) | {"name": "floor"}, [translate(0, -2, 0) @ scale(6)])
        for number in range(self.random.integers(3, 9)):
            first = self.place()
            stack = [first @ translate(0, 0.01 * i, 0) for i in range(self.one_of(2, 20))]
            nest = [first @ scale(0.8**i) for i in range(6)]
            places = self.one_of([first], [first, first], [self.place() for _ in range(5)], stack, nest)
            self.add(f"thing {number}", self.shape(), self.material(f"thing {number}"), places)

    def add(self, name, shape, material, places):
        self.gltf.add(shape, material, *(self.where @ place for place in places))
        for node in self.gltf.lists["nodes"][-len(places) :]:
            node["name"] = name
        self.names.append(name)

    def some_things(self):
        return "thing *"

    def chance_aside(self, probability):
        """It takes none of the random numbers that the rest of the scene is made from."""
        return numpy.random.Generator(self.random.bit_generator.jumped()).random() < probability

    def patterns(self):
        return [self.one_of("", "!", "!") + self.one_of(*self.names, self.some_things(), "lights", "fog") for _ in range(2)]

    def light(self):
        size, at, direction = self.size, moved(self.where, self.point()), self.random.normal(size=3)
        glow = {"radiance": 4 * numpy.array(self.color()), "reflectance": self.share(), "two_sided": self.chance(0.5)}
        focus = {"focus": self.one_of(0.5, 300), "focus_tint": self.color()}
        cone = {"cone_angle": self.one_of(0, 10, 120), "cone_softness": self.share(), "axis": direction}
        glow |= self.some_of(0.25, ies="profile.ies", **cone, **focus)
        lamp = {"position": at, "intensity": 9 * size**2 * numpy.array(self.color())}
        beam = self.some_of(0.4, radius=0.3 * size, ies="profile.ies", gobo="sky.exr", fades_by_angle=True, **focus)
        corners = moved(self.where, [self.point() for _ in range(4)])
        light = self.one_of(
            {"type": "point"} | lamp,
            {"type": "spot", "direction": direction, "inner_angle": 10, "outer_angle": 80} | lamp | beam,
            {"type": "distant", "direction": direction, "irradiance": 3, "angle": self.one_of(0, 0.53, 180, 300)},
            {"type": "environment", "rotation": 40, "mapping": self.one_of("equal_area", "latitude_longitude")}
            | self.some_of(0.6, image="sky.exr"),
            {"type": "sphere", "center": at, "radius": size * self.one_of(1e-3, 0.5, 1)} | glow,
            {"type": "disk", "center": at, "radius": size} | self.some_of(0.5, normal=direction) | glow,
            {"type": "rectangle", "center": at, "edge_u": [2 * size, 0, 0], "edge_v": [0, 0, size]}
            | glow
            | self.some_of(0.4, image="wide.exr", mirrored=True),
            {"type": "mesh", "positions": corners, "triangles": [[0, 1, 2], [2, 1, 3], [2, 1, 0]]} | glow,
        )
        light |= {"visible_in_mirrors": False} if self.chance_aside(0.1) else {}
        light |= {"stretches_gobo": True, "gobo": "wide.exr"} if "gobo" in light and self.chance_aside(0.5) else {}
        return light | self.some_of(
            0.15,
            group=self.one_of("key", "fill"),
            exposure=self.one_of(-32, 3),
            temperature=self.one_of(1000, 40000),
            visible_to_camera=False,
            visible_in_reflections=False,
            casts_shadows=False,
            diffuse=self.one_of(0, 2),
            specular=self.one_of(0, 0.5),
            illuminates=self.patterns(),
            shadowed_by=self.patterns(),
        )

    def blocker(self):
        place = {"center": moved(self.where, self.point()), "size": self.size * self.random.uniform(0, 4, 3)}
        soft = {"radius": 0.3 * self.size, "edge": self.size, "density": self.share(), "tint": self.color()}
        turn = self.random.uniform(-180, 180, 3)
        blocker = {"shape": self.one_of("box", "card", "window")} | place | self.some_of(0.4, rotation=turn, inverted=True, **soft)
        return blocker | ({"shape": "range", "radius": 2 * self.size} if self.chance_aside(0.2) else {})

    def light_key(self):
        turn = rotate(self.random.uniform(0, 90), *self.random.normal(size=3))
        matrix = (turn @ scale(*self.random.choice([1, 1, 1, 0.1, 3], 3)))[:3, :3]
        return {"position": self.size * self.random.normal(size=3)} | self.some_of(0.7, matrix=matrix)

    def rigging(self, light):
        keys = {"blockers": [self.blocker(), self.blocker()], "motion": [self.light_key() for _ in range(self.one_of(1, 3))]}
        if light["type"] not in ("point", "distant", "environment"):
            keys |= {"barn_doors": self.random.uniform(-10, 80, 4), "barn_softness": [0, 5, 30, 180]}
            keys["keeps_radiance" if light["type"] == "spot" else "keeps_power"] = True
        if light["type"] == "mesh":
            keys["deformation"] = self.size * self.random.normal(size=(2, len(light["positions"]), 3))
        return self.some_of(0.3, **keys) | self.some_of(0.1, dark=[[0.2, 0.5]])

    def emitter(self):
        values = {"gain": self.one_of(0, 0.3, 1e4), "tint": self.color(), "group": self.one_of("", "key", "glow")}
        return {"name": self.one_of("*", *self.names)} | self.some_of(0.6, **values)

    def override(self):
        shares = "metalness roughness specular_weight transmission_weight coat_weight coat_roughness sheen_roughness"
        values = {key: self.share() for key in shares.split()}
        values |= {key: self.color() for key in ("base_color", "coat_color", "sheen_color")}
        values |= {key: self.share() for key in ("diffuse_roughness", "metal_weight", "glass_specular_weight", "fuzz_weight")}
        values |= {key: self.color() for key in ("glass_specular_color", "metal_color", "glass_color")}
        values |= dict.fromkeys(("classic_oren_nayar", "schlick_specular", "separate_colors"), True)
        values |= {"ior": self.one_of(1, 4), "anisotropy": self.one_of(-1, 0.5, 1), "anisotropy_rotation": 70}
        absorbing = self.one_of({}, {"transmission_color": self.color(), "transmission_depth": self.size})
        return {"name": self.one_of("*", *self.names)} | self.some_of(0.2, thin_walled=self.chance(0.5), **values) | absorbing

    def subsurface(self):
        values = {"weight": self.one_of(1, 0.5), "color": self.color(), "radius_scale": self.color()}
        values |= {"radius": self.size * self.one_of(1e-9, 0.02, 0.3, 20), "anisotropy": self.one_of(0, 0, -1, 0.8)}
        return {"name": self.one_of("*", *self.names)} | {f"subsurface_{key}": value for key, value in values.items()}

    def solid(self):
        values = {"ior": self.one_of(1, 1.33, 1.5), "glass_priority": self.one_of(-1000, -1, 0, 1, 2)}
        values |= self.some_of(0.8, transmission_weight=1, thin_walled=False, metalness=0)
        return {"name": self.one_of("*", *self.names)} | values

    def view(self):
        view = camera(self.one_of((0, 0, 6), (4, 3, 4), (0.3, 0.2, 1)), (0, -0.5, 0), where=self.where)
        return view | self.some_of(
            0.25,
            fov=self.one_of(5, 150),
            fov_axis=self.one_of("horizontal", "shorter"),
            mirrored=True,
            lens_radius=0.05 * self.size,
            orthographic_height=4 * self.size,
            exposure=self.one_of(1e-3, 30),
            motion={"position": [0.3 * self.size, 0, 0], "fov": 2}
            | self.some_of(0.5, via=[{"time": 0.3, "up": [0.2, 0, 0], "lens_radius": 0.02 * self.size, "shift": [0.1, 0]}]),
            shift=(0.2, -0.1),
            pixel_aspect=self.one_of(0.9, 2),
        ) | {"focus_distance": 5 * self.size}

    def make_shot(self):
        (self.folder / "profile.ies").write_text(PROFILE)
        sky = (self.random.random((8, 8, 3)) ** 9 * 9).astype(numpy.float32)
        assert OpenImageIO.ImageBuf(sky).write(str(self.folder / "sky.exr"))
        wide = OpenImageIO.ImageBuf(sky)
        wide.specmod().attribute("colorInteropID", "lin_ap1_scene")
        assert wide.write(str(self.folder / "wide.exr"))
        lights = [{"type": "environment", "radiance": 0.3}, *(self.light() for _ in range(self.random.integers(1, 6)))]
        settings = {"visible": False, "visible_to_camera": False, "holdout": True}
        rays = ("diffuse", "translucency", "reflections", "refractions", "media")
        switches = {"casts_shadows": False} | {f"visible_in_{ray}": False for ray in rays}
        fog = {"density": self.one_of(0.05, 0.5) / self.size, "color": self.color(), "anisotropy": self.one_of(-0.95, 0, 0.95)}
        shot = {
            "camera": self.view(),
            "lights": lights + lights[-1:] * self.one_of(0, 0, 1),
            "resolution": (37, 35),
            "spp": 4,
            "seed": int(self.random.integers(1 << 50)),
            "bounces": self.one_of(0, 1, 2, 5, 8, 30),
            "aovs": [name for name in AOVS if self.chance(0.5)],
            "materials": [self.override() for _ in range(self.random.integers(4))],
        } | self.some_of(
            0.3,
            clamp=self.one_of(1e-3, 3),
            regularize=True,
            overscan=(3, 1),
            transparent_sky=True,
            half_floats=True,
            planar_depth=True,
            color_space="acescg",
            convert_colors=False,
            filter={"shape": self.one_of("box", "triangle"), "radius": self.one_of(0, 2)},
            fog=fog | self.some_of(0.5, falloff=self.size),
            groups=[{"name": "default", "gain": self.one_of(0, 2), "tint": self.color()}],
            objects=[{"name": self.one_of(*self.names, "lights", "fog")} | self.some_of(0.5, **settings) for _ in range(2)],
        )
        if self.chance(0.35):
            unseen = [{"name": self.one_of(*self.names, self.some_things())} | self.some_of(0.4, **switches) for _ in range(3)]
            shot["objects"] = shot.get("objects", []) + unseen
        if self.chance(0.15):
            lamps = (light for light in iter(self.light, None) if light["type"] not in ("distant", "environment"))
            shot["lights"] += [next(lamps) | {"illuminates": self.patterns(), "shadowed_by": self.patterns()} for _ in range(30)]
        if self.chance(0.25):
            shot["materials"].append(self.subsurface())
        if self.chance(0.3):
            shot["materials"] += [self.solid() for _ in range(4)]
        return shot | self.some_of(0.1, nested_glass=False)
