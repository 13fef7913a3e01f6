"""What a stage asks for in a roundabout way is drawn or refused, and never dropped."""

from usd_stages import BINDS, BLACK, GREEN, RED, UsdTest, at, bound, glowing, prim, shader, square


class LooseEnds(UsdTest):
    def test_a_subset_with_no_family_binds_its_material(self):
        def subset(name, *body):
            return prim("GeomSubset", name, "int[] indices = [0]", *body, metadata=BINDS)

        loose, proper = subset("loose", bound("/red")), subset("proper", bound("/green"), 'uniform token familyName = "materialBind"')
        stage = self.stage(glowing("red", RED), glowing("green", GREEN), square("a", 0, 0, loose, subset("tag")), square("b", 1, 0, proper, loose))
        self.assert_row(self.emission(stage), [RED, GREEN])

    def test_a_point_instancer_that_is_a_proxy_draws_the_parts_that_are_for_rendering(self):
        proxy, copy = 'uniform token purpose = "proxy"', "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]"
        parts = square("fine", 0, 0, bound("/red"), 'uniform token purpose = "render"'), square("rough", 1, 0, bound("/red"))
        self.layer("tree.usda", prim("Xform", "tree", glowing("red", RED), *(part.replace("</red>", "</tree/red>") for part in parts)))

        def forest(name, *body, file="tree"):
            return prim("PointInstancer", name, copy, "rel prototypes = <tree>", *body, prim("Xform", "tree", metadata=f"payload = @./{file}.usda@</tree>"))

        nest = prim("PointInstancer", "nest", proxy, copy, at(2, 0), "rel prototypes = <inner>", forest("inner"))
        unsound = prim("PointInstancer", "unsound", proxy, copy, "rel prototypes = </nowhere>")
        self.assert_row(self.emission(self.stage(forest("forest", proxy), nest, forest("lost", proxy, file="lost"), unsound)), [RED, BLACK, RED, BLACK])

    def test_a_pattern_that_would_crash_usd_is_named(self):
        def binder(pattern, *body):
            lines = f'pathExpression collection:s:membershipExpression = "{pattern}"', "rel material:binding:collection:s = [</set.collection:s>, </red>]"
            return glowing("red", RED), prim("Xform", "set", *lines, *body, square("a"), metadata='prepend apiSchemas = ["MaterialBindingAPI", "CollectionAPI:s"]')

        for pattern in "//{defined}/*/*", "/set//{defined}/*", "/other + .//{isa:Xform}/a":
            self.assert_fails(["info", self.stage(*binder(pattern))], "/set.collection:s", "crashes on the pattern", "//*{")
        lamp = prim("SphereLight", "lamp", 'bool collection:lightLink:includeRoot = 0\npathExpression collection:lightLink:membershipExpression = "//{defined}/*"')
        self.assert_fails(["info", self.stage(lamp, square("a"))], "/lamp.collection:lightLink", "//*{defined}/*")
        self.info(self.stage(square("b"), *binder("/set//{defined}/*", 'token visibility.timeSamples = {0: "invisible", 1: "inherited"}')))
        for pattern in "//*{defined}/*", "//{defined}//a", "/set//{isa:Mesh}":
            self.assert_row(self.emission(self.stage(*binder(pattern))), [RED])

    def test_a_sequence_that_lacks_a_later_frames_folder_renders_nothing(self):
        (self.folder / "01").mkdir()
        self.assert_fails(["render", self.stage(square("a")), "--resolution", "8x8", "--frames", "1-2", "-o", "##/a.exr"], "02", expect=1)

    def test_a_lights_shaders_for_arnold_may_be_in_a_later_payload(self):
        graph = prim("NodeGraph", "graph", "token outputs:filters:i1.connect = <slide.outputs:out>", shader("slide", "arnold:gobo"))
        self.layer("shaders.usda", prim("Scope", "shaders", graph))
        lamp = prim("SphereLight", "lamp", 'string primvars:arnold:shaders = "/shaders/graph"')
        self.assert_fails(["shot", self.stage(lamp, prim("Scope", "shaders", metadata="payload = @./shaders.usda@</shaders>"))], "arnold:gobo")
