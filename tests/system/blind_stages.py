"""A random USD show, and edits of it that know nothing of what they change.

Every choice in the show has a name, and is drawn from the seed, that name, and the number of times that it has been edited. An
edit draws one choice again. All assets have prims of the same names, so most arcs, overrides and bindings meet something.
"""

import os
import random
import struct

from usd_stages import at, colored, glowing, material, prim, shader

ASSETS = 5  # Each refers only to later ones.
GROUPS = [f"g{number}" for number in range(7)]
PARTS = ("a", "b")
MTLX = '<materialx version="1.38" xmlns:xi="http://www.w3.org/2001/XInclude">{}</materialx>'
IDENTITY = "((1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1))"
SCHEMAS = 'prepend apiSchemas = ["MaterialBindingAPI", "CollectionAPI:some"]'
SKEL = 'prepend apiSchemas = ["SkelBindingAPI"]'
SEARCH_PATH = ("show", "library")
GATE = "gate.usda"  # A payload that nothing else depends on.


def layer(*prims, metadata=""):
    return f"#usda 1.0\n(\n{metadata}\n)\n" + "\n".join(prims)


def image(shade):
    return b"PF\n1 1\n-1\n" + struct.pack("<3f", shade / 9, 0.1, 0.1)


class Link(str):
    pass


class BlindShow:
    def __init__(self, folder, seed):
        self.folder, self.seed = folder, seed
        self.chance = random.Random(seed)
        self.edits = {}
        self.written = {}
        self.save(self.files())

    def draw_edit(self):
        """Returns the name of a choice that has been drawn again, and that changes some file. Nothing is saved yet."""
        while True:
            self.files()
            # Otherwise the few choices of files and links would be lost among those of prims.
            kind = self.chance.choice(sorted({name.rpartition(" ")[2] for name in self.choices}))
            name = self.chance.choice(sorted(name for name in self.choices if name.endswith(f" {kind}")))
            self.edits[name] = self.edits.get(name, 0) + 1
            if self.files() != self.written:
                return name

    def undo(self, name):
        self.edits[name] -= 1
        self.save(self.files())

    def save(self, files=None):
        """By a rename, or in place. Half of the files keep their old times."""
        files = files or self.files()
        for name in self.written.keys() - files.keys():
            (self.folder / name).unlink()
        for name, content in files.items():
            if self.written.get(name) == content:
                continue
            path = self.folder / name
            path.parent.mkdir(parents=True, exist_ok=True)
            draft = path.with_name("draft") if isinstance(content, Link) or self.chance.random() < 0.5 else path
            if isinstance(content, Link):
                draft.symlink_to(content)
            else:
                draft.write_bytes(content.encode() if isinstance(content, str) else content)
                if self.chance.random() < 0.5:
                    os.utime(draft, (1e9, 1e9))
            draft.rename(path)
        self.written = files

    def pick(self, name, *options):
        self.choices.add(name)
        return random.Random(f"{self.seed} {name} {self.edits.get(name, 0)}").choice(options)

    def maybe(self, name, one_in, *options):
        return self.pick(name, *options, *[""] * (len(options) * (one_in - 1)))

    def files(self):
        self.choices = set()
        files = {"assets": Link("published/latest"), "published/latest": Link(self.pick("the link", "v1", "v2"))}
        files |= dict.fromkeys((GATE, "fence.usda"), layer(prim("Scope", "it")))
        for number in range(ASSETS):
            for place in (".", "library", "show", "published/v1", "published/v2"):
                if place != "show" or self.pick(f"{number} nearer", 0, 0, 1):
                    files[f"{place}/asset{number}.usda"] = self.asset(f"{place}/{number}", number)
            for place in ("library", "show"):
                for detail in ("hi", "lo"):
                    if place != "show" or self.pick(f"{number} {detail} nearer", 0, 1):
                        files[f"{place}/{detail}{number}.usda"] = layer(prim("", "it", prim("", "a", self.tint(f"{place} {detail}{number}"), specifier="over"), specifier="over"))
        for place in (".", "library", "show", "published/v1", "published/v2"):
            files |= self.loose_files(place)
        files |= {f"{name}.usda": layer(*self.world(name), metadata=self.maybe(f"{name} rate", 6, "timeCodesPerSecond = 48")) for name in ("edits", "set")}
        return files | {"stage.usda": self.root()}

    def loose_files(self, place):
        """Images, clips and MaterialX documents, some of which come and go."""
        files = {}

        def add(name, is_optional, content):
            if not (is_optional or (place in ("show", ".") and name.startswith("shared"))) or self.pick(f"{place} {name} exists", 0, 1):
                files[f"{place}/{name}"] = content

        for name in ("map.pfm", "shared.pfm", "tile.1001.pfm", "tile.1002.pfm", "shared.1001.pfm", "shared.1002.pfm"):
            add(name, "1002" in name, image(self.pick(f"{place} {name} texel", 1, 2, 3)))
        for name in ("clip", "shared_clip", "sim.1", "sim.2", "sim.3", "sim.4"):
            keys = {time: self.pick(f"{place} {name} {time} key", 1, 2, 3) for time in ((int(name[-1]),) if "sim" in name else (1, 4))}
            part = prim("", "a", f"double size.timeSamples = {keys}", specifier="over")
            add(f"{name}.usda", name in ("sim.1", "sim.3", "sim.4"), layer(prim("", "it", f"double size.timeSamples = {keys}", part, specifier="over")))
        add("manifest.usda", False, layer(prim("", "it", "double size", prim("", "a", self.pick(f"{place} manifest", "double size", ""), specifier="over"), specifier="over")))
        base = self.pick(f"{place} document", 0.2, 0.4, 0.6)
        add("shared.mtlx", False, MTLX.format(f'<standard_surface name="metal" type="surfaceshader"><input name="base" type="float" value="{base}"/></standard_surface>'))
        add("look.mtlx", False, MTLX.format('<xi:include href="shared.mtlx"/><surfacematerial name="M" type="material"><input name="surfaceshader" type="surfaceshader" nodename="metal"/></surfacematerial>'))
        return files

    def root(self):
        offset = self.pick("root offset", "", "", "(offset = 1)", "(scale = 2)")
        layers = self.pick("root order", f"@./edits.usda@ {offset}, @./set.usda@", f"@./edits.usda@, @./set.usda@ {offset}")
        moved = self.maybe("root relocates", 2, *(f"relocates = {{\n</{source}/b>: </{target}/moved>\n}}" for source, target in (("g0", "g3"), ("g4", "g1"), ("lib", "g5"))))
        variables = self.maybe("root variables", 2, 'expressionVariables = {\nstring DETAIL = "lo"\n}')
        lens = f"double shutter:open = 0\ndouble shutter:close = {self.pick('root shutter', 0, 0.5)}"
        lit = self.maybe("root lit", 2, *(f"uniform bool collection:lightLink:includeRoot = 0\n{members}" for members in self.members("lightLink", "/g1", "/g2/a", "/g5/b/a")))
        sun = self.pick("root sun", prim("DistantLight", "sun", lit), prim("DistantLight", "sun", lit), "")
        return layer(prim("Camera", "camera", lens, at(0, 0, 30)), sun, metadata=f"subLayers = [{layers}]\n{moved}\n{variables}")

    def world(self, name):
        """The set defines the groups, and the layer of edits says little."""
        is_set = name == "set"
        rarity, specifier = (1, "def") if is_set else (4, "over")
        prims = []
        for number, group in enumerate(GROUPS):
            key = f"{name} {group}"
            copies = [f"references = </{other}>" for other in GROUPS[:number]] + ["references = </g0/a>"] * (number // 2)
            arcs = self.maybe(f"{key} copy", 4 * rarity, *copies) if copies else ""
            arcs = arcs or self.arc(key, 0, rarity)
            parts = [self.part(f"{key} {part}", part, 0, rarity, "/looks", "/lib/_own") for part in PARTS if f"{key} {part}" == "set g0 a" or self.maybe(f"{key} {part} over", 2 * rarity, 1)]
            metadata = "\n".join([arcs, self.switches(key, rarity, "/lib/_own")])
            # An empty payload ends a run of siblings, and enough of them bring in the assistants.
            prims += [prim("Scope", f"before_{group}", metadata="payload = @./fence.usda@</it>")] * is_set
            prims.append(prim("Xform" if is_set else "", group, self.looks_of(key, rarity, "/looks"), *parts, metadata=metadata, specifier=specifier))
        if is_set:
            prims.insert(self.pick("set gate", *range(len(prims))), prim("Scope", "gate", metadata=f"payload = @./{GATE}@</it>"))
            prims.append(prim("Xform", "lib", metadata=f"payload = @./asset{self.pick('set library', 2, 3, 4)}.usda@</it>"))
            prims.append(prim("Scope", "looks", self.material("set")))
            choice = self.pick("set prototype", "/lib/a", "/g0/a", "/_shared/a", "/g2")
            prims.append(prim("PointInstancer", "scatter", f"rel prototypes = <{choice}>\nint[] protoIndices = [0, 0]\npoint3f[] positions = [(0, 5, 0), (3, 5, 0)]"))
        part = prim("Cube", "a", self.tint(f"{name} class a"), specifier=specifier)
        return [*prims, prim("", "_shared", self.looks_of(f"{name} class", 2, ""), part, specifier="class")]

    def asset(self, key, number):
        parts = [self.part(f"{key} {part}", part, number + 1, 1, "/it", "/it/_own") for part in PARTS]
        shapes = "".join(f'"{variant}" {{\n' + prim("Cube", "v", self.tint(f"{key} {variant}"), f"double size = {size}") + "}\n" for variant, size in (("x", 1), ("y", 2)))
        own = prim("", "_own", self.looks_of(f"{key} class", 2, "/it"), prim("Cube", "c", self.tint(f"{key} class c")), specifier="class")
        scatter = prim("PointInstancer", "c", "rel prototypes = [</it/a>, </it/_own/c>]\nint[] protoIndices = [0, 1]\npoint3f[] positions = [(0, 2, 0), (1, 2, 0)]")
        extra = self.maybe(f"{key} extra", 2, prim("SphereLight", "bulb"), prim("Camera", "eye"), prim("Cube", "c"), scatter, self.rig(key))
        has_variants = self.pick(f"{key} variants", 0, 1)
        metadata = "\n".join([self.maybe(f"{key} inherits", 2, "inherits = </_shared>"), self.clips(key, 1), 'variantSets = "shape"\nvariants = {\nstring shape = "x"\n}' * has_variants])
        body = self.material(key), own, *parts, extra, f'variantSet "shape" = {{\n{shapes}}}' * has_variants
        sublayer = self.maybe(f"{key} sublayer", 2, f"subLayers = [@hi{number}.usda@]", f'subLayers = [@`"${{DETAIL}}{number}.usda"`@]')
        moved = self.maybe(f"{key} relocates", 8, "relocates = {\n</it/a/b>: </it/moved>\n}")
        header = f'defaultPrim = "it"\nexpressionVariables = {{\nstring DETAIL = "{self.pick(f"{key} variables", "hi", "lo")}"\n}}\n{sublayer}\n{moved}'
        return layer(prim("Xform", "it", *body, metadata=metadata), metadata=header)

    def part(self, key, name, first_asset, rarity, looks, own_class):
        arcs = self.arc(key, first_asset, 3 * rarity)
        kind = "Xform" if arcs else self.pick(f"{key} type", "Cube", "Cube", "Mesh", "Xform")
        corners = f"[(0, 0, 0), (1, 0, 0), ({self.pick(f'{key} points', 1, 2)}, 1, 0)]" if kind == "Mesh" else ""
        mesh = f'point3f[] points = {corners}\nint[] faceVertexCounts = [3]\nint[] faceVertexIndices = [0, 1, 2]\nuniform token subdivisionScheme = "none"\n'
        mesh += 'texCoord2f[] primvars:st = [(0, 0), (2, 0), (0, 1)] (interpolation = "vertex")\n'
        mesh += prim("GeomSubset", "faces", self.maybe(f"{key} subset", 2, "int[] indices.timeSamples = {1: [0], 3: []}")) if kind == "Mesh" else ""
        shape = {"Mesh": mesh, "Cube": "double size"}.get(kind, "")
        return prim(kind, name, shape, self.looks_of(key, rarity, looks), metadata=f"{arcs}\n{self.switches(key, 2 * rarity, own_class)}")

    def arc(self, key, first_asset, rarity):
        if first_asset >= ASSETS or not (kind := self.maybe(f"{key} arc", rarity, "references", "payload", "prepend payload")):
            return ""
        number = self.pick(f"{key} asset", *range(first_asset, ASSETS))
        names = [f"./asset{number}.usda", f"asset{number}.usda", f'`"asset{number}.usda"`'] + [f"./assets/asset{number}.usda"] * (2 if first_asset == 0 else 0)
        inner, offset = self.pick(f"{key} target", "", "", "</it>", "</it/a>"), self.maybe(f"{key} offset", 5, "(offset = 1)")
        return f"{kind} = @{self.pick(f'{key} name', *names)}@{inner} {offset}\n" + self.maybe(f"{key} instance", 3, "instanceable = true")

    def switches(self, key, rarity, own_class):
        classes = [f"{arc} = <{path}>" for arc in ("inherits", "specializes") for path in ("/_shared", own_class)]
        variant = self.maybe(f"{key} variant", 3 * rarity, 'variants = {\nstring shape = "y"\n}')
        return "\n".join([SCHEMAS, self.maybe(f"{key} class", 3 * rarity, *classes), variant, self.maybe(f"{key} active", 14 * rarity, "active = false"), self.clips(key, rarity)])

    def clips(self, key, rarity):
        listed = 'asset[] assetPaths = [@{}@]\ndouble2[] active = [(0, 0)]'
        several = "asset[] assetPaths = [@./sim.2.usda@, @./clip.usda@, @shared_clip.usda@, @./sim.4.usda@]\ndouble2[] active = [(0, 0), (2.25, 1), (4, 2), (5, 3)]"
        template = 'string templateAssetPath = "./sim.#.usda"\ndouble templateStartTime = 1\ndouble templateEndTime = 4\ndouble templateStride = 1'
        if not (files := self.maybe(f"{key} clips", 6 * rarity, listed.format("./clip.usda"), listed.format("shared_clip.usda"), several, template)):
            return ""
        name = self.pick(f"{key} set", "default", "fix")
        files += self.maybe(f"{key} manifest", 2, "\nasset manifestAssetPath = @./manifest.usda@")
        return f'clips = {{\ndictionary {name} = {{\n{files}\nstring primPath = "/it"\n}}\n}}\n' + self.maybe(f"{key} sets", 2, f'clipSets = ["{name}"]')

    def looks_of(self, key, rarity, looks):
        order = '\nuniform token[] xformOpOrder = ["xformOp:translate"]'
        place = self.maybe(f"{key} place", rarity, at(1, 0), at(0, 3), at(-4, 1), at(2, 2), at(5, 0), "double3 xformOp:translate.timeSamples = {1: (0, 0, 0), 4: (1, 2, 0)}" + order)
        shown = self.maybe(f"{key} shown", 7 * rarity, 'token visibility = "invisible"', 'token visibility.timeSamples = {1: "invisible", 3: "inherited"}', 'uniform token purpose = "proxy"')
        targets = [f"{looks}/look"] + (["/lib/look", "/g3/look"] if looks == "/looks" else [])
        binding = self.maybe(f"{key} binding", 2 * rarity, *(f"rel material:binding = <{target}>" for target in targets)) if looks else ""
        chosen = f"\nrel material:binding:collection:some = [<.collection:some>, <{looks}/look>]"
        binding += "\n" + self.maybe(f"{key} collection", 6 * rarity, *(members + chosen for members in self.members("some", "a", "b/a"))) if looks and "class" not in key else ""
        return "\n".join([place, shown, binding, self.tint(key) if self.maybe(f"{key} tinted", 2 * rarity, 1) else ""])

    def members(self, collection, *paths):
        rules = [f"rel collection:{collection}:includes = <{path}>" for path in paths]
        return [*rules, f'pathExpression collection:{collection}:membershipExpression = "{paths[0]}//{{isa:Cube}}"']

    def rig(self, key):
        joints = f'uniform token[] joints = ["hip"]\nuniform matrix4d[] bindTransforms = [{IDENTITY}]\nuniform matrix4d[] restTransforms = [{IDENTITY}]'
        hip = self.pick(f"{key} pose", " = [(1, 0, 0)]", " = [(2, 0, 0)]", ".timeSamples = {1: [(0, 0, 0)], 4: [(1, 1, 0)]}")
        pose = f'uniform token[] joints = ["hip"]\nfloat3[] translations{hip}\nquatf[] rotations = [(1, 0, 0, 0)]\nhalf3[] scales = [(1, 1, 1)]'
        skin = 'rel skel:skeleton = <../bones>\nint[] primvars:skel:jointIndices = [0]\nfloat[] primvars:skel:jointWeights = [1]'
        bones = prim("Skeleton", "bones", joints, "rel skel:animationSource = <../walk>", metadata=SKEL)
        return prim("SkelRoot", "c", bones, prim("SkelAnimation", "walk", pose), prim("Cube", "skin", skin, metadata=SKEL))

    def tint(self, key):
        return colored((self.pick(f"{key} tint", 0.2, 0.4, 0.6), 0, 0))

    def material(self, key):
        kind = self.pick(f"{key} material", "image", "image", "image", "document", "glow", "glass")
        if kind == "document":
            return prim("", "look", metadata="references = @./look.mtlx@</MaterialX/Materials/M>")
        if kind == "glow":
            return glowing("look", (self.pick(f"{key} tint", 1, 2), 0, 0))
        if kind == "glass":
            tint = f"color3f transmission_color = ({self.pick(f'{key} tint', 0.3, 0.6)}, 1, 1)"
            return material("look", "ND_standard_surface_surfaceshader", "float transmission = 1", "float transmission_depth = 1", tint)
        file = self.pick(f"{key} image", "./map.pfm", "shared.pfm", "./tile.<UDIM>.pfm", "shared.<UDIM>.pfm")
        nodes = [shader("map", "UsdUVTexture", f"asset file = @{file}@", "float2 st <- uv.result"), shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')]
        return material("look", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=nodes)
