"""Paths with the backslashes of Windows, and paths that are variable expressions."""

from materialx_text import element, port
from test_usd_materialx_files import glow, texture
from usd_stages import BLUE, GREEN, RED, UsdTest, at, bound, glowing, material, prim, shader, square
from usd_volumes import box, smoke, volume


class Paths(UsdTest):
    def setUp(self):
        super().setUp()
        for folder in "assets", "looks", "parts":
            (self.folder / folder).mkdir()

    def document(self, name, *elements):
        self.write(name, f'<?xml version="1.0"?>\n<materialx version="1.39">{"".join(elements)}</materialx>')

    def test_images_may_have_backslashes(self):
        self.image("maps/red.exr", [[RED]])
        self.image("maps/tile.1001.exr", [[GREEN]])
        self.image("maps/blue.exr", [[BLUE]])
        self.document("looks/look.mtlx", texture(r"..\maps\blue.exr"), glow(nodename="map"))

        def look(name, path):
            return material(name, "ND_surface_unlit", "color3f emission_color <- map.out", nodes=[shader("map", "ND_image_color3", f"asset file = @{path}@")])

        library = prim("Scope", "c", metadata=r"references = @.\looks\look.mtlx@</MaterialX>")
        cards = (square(f"s{x}", x, 0, bound(path)) for x, path in enumerate(("/a", "/b", "/c/Materials/Paint")))
        self.assert_row(self.emission(self.stage(look("a", r".\maps\red.exr"), look("b", r"maps\tile.<UDIM>.exr"), library, *cards)), [RED, GREEN, BLUE])
        self.assert_fails(["info", self.stage(look("a", r"maps\lost.exr"), square("s", 0, 0, bound("/a")))], "lost.exr is missing")

    def test_layers_may_have_backslashes_at_any_depth(self):
        def paints(color):
            return f'"{"red" if color == RED else "green"}" {{\n{glowing("look", color)}}}'

        self.layer("parts/card.usda", prim("Xform", "card", square("face", 0, 0, bound("/card/look")), f'variantSet "paint" = {{\n{paints(RED)}\n{paints(GREEN)}\n}}', metadata='variantSets = "paint"\nvariants = {string paint = "red"}'))
        self.layer("parts/body.usda", prim("Xform", "asset", prim("Xform", "card", metadata=r"references = @.\card.usda@</card>")))
        self.layer("assets/asset.usda", metadata=r"subLayers = [@..\parts\body.usda@]")
        arcs = "references", "payload", "instanceable = true\npayload", "instanceable = true\nreferences"
        self.layer("assets/set.usda", *(prim("Xform", f"a{x}", at(x, 0), metadata=rf"{arc} = @.\asset.usda@</asset>") for x, arc in enumerate(arcs)))
        stage = self.stage(metadata=r"subLayers = [@assets\set.usda@]")
        self.assert_row(self.emission(stage), [RED] * 4)
        self.assert_row(self.emission(stage, "--variant", "/a0/card{paint=green}", "--variant", "/a1/card{paint=green}"), [GREEN, GREEN, RED, RED])
        self.assert_fails(["info", self.stage(prim("Xform", "a", metadata=r"references = @.\assets\lost.usda@"))], "lost.usda is missing")

    def test_a_volume_may_have_backslashes(self):
        cloud = volume(self.folder, "cloud", [box((0, 0, 0), (1, 1, 1))], bound("/smoke"), file="parts/cloud.vdb")
        plain, windows = (self.emission(self.stage(text, smoke("smoke", 1, 0, 1))).mean() for text in (cloud, cloud.replace("./parts/", ".\\parts\\")))
        self.assertGreater(plain, 0)
        self.assertEqual(windows, plain)

    def test_each_user_of_a_layer_gets_the_materialx_file_that_its_variables_name(self):
        cars = []
        for x, (name, color) in enumerate({"red": "1, 0, 0", "green": "0, 1, 0", "blue": "0, 0, 1"}.items()):
            self.document(f"looks/{name}.mtlx", element("constant", "c", "color3", port("value", "color3", value=color)), glow(nodename="c"))
            self.layer(f"{name}.usda", prim("Xform", "car", metadata="references = @./assets/car.usda@</car>"), metadata=f'expressionVariables = {{string PAINT = "{name}"}}')
            cars.append(prim("Xform", name, at(x, 0), metadata=f"{'payload' if x == 2 else 'references'} = @./{name}.usda@</car>"))
        choice = 'variantSet "lod" = {\n"high" (references = @`"../looks/${PAINT}.mtlx"`@</MaterialX>) {\n}\n}'
        looks = prim("Scope", "looks", choice, metadata='variantSets = "lod"\nvariants = {string lod = "high"}')
        self.layer("assets/car.usda", prim("Xform", "car", looks, square("body", 0, 0, bound("/car/looks/Materials/Paint"))))
        self.assert_row(self.emission(self.stage(*cars)), [RED, GREEN, BLUE])
