"""What render variables and products ask for besides their sources: filters, names and the options of files."""

import numpy

from harness import read_exr
from test_usd_camera import SLIDE, CameraTest, camera, card, moved, settings
from test_usd_outputs import product
from usd_stages import prim

KARMA = "string driver:parameters:aov:karma:filter"
CLOSEST = (
    'string arnold:filter = "closest_filter"',
    f"""{KARMA} = '["minmax",{{"mode":"zmin"}}]'""",
    f"""{KARMA} = '[ "minmax", {{ "mode": "zmin" }} ]'\nstring arnold:filter = "gaussian_filter\"""",
    """string driver:parameters:aov:filter = '["closest",{}]'""",
    'string driver:parameters:aov:filter = "zmin"',
    'token ri:displayChannel:filter = "zmin"',
    'token ri:driver:parameters:aov:rule = "zmin"',
    'token parameters:moonray:math_filter = "closest"',
)
LEAST = (f"""{KARMA} = '["minmax",{{"mode":"min"}}]'""", 'string arnold:filter = "min_filter"', "int parameters:moonray:math_filter = 2")
# Houdini writes these on every variable.
HUSK = f"""token driver:parameters:aov:husk:format = "color3h"\nbool driver:parameters:aov:husk:multiSampled = 0
float driver:parameters:aov:husk:clearValue = 0\nstring driver:parameters:aov:husk:channel_prefix = "x"\n{KARMA} = '["ubox",{{}}]'
string driver:parameters:aov:karma:utilitypathexpression = "CO"\nint driver:parameters:aov:karma:cryptomatterank = 6
string driver:parameters:aov:karma:cryptomattesidecar = \"\""""
CRYPTOMATTE = "bool driver:parameters:aov:karma:cryptomatte = 1"


def variable(name, source, *body, kind="raw"):
    return prim("RenderVar", name, f'uniform string sourceName = "{source}"\nuniform token sourceType = "{kind}"', *body)


class VariablesTest(CameraTest):
    def asking(self, source, *body, kind="raw", of_the_product=(), others=()):
        outputs = settings("rel products = </p>"), product("p", ["v"], *of_the_product), variable("v", source, *body, kind=kind)
        return self.scene(camera(), card(), *outputs, *others)

    def aovs(self, *arguments, **options):
        return self.shot(self.asking(*arguments, **options))["aovs"]


class Filters(VariablesTest):
    def test_a_closest_depth_is_never_between_two_objects(self):
        wall = prim("Plane", "wall", "double width = 99\ndouble length = 99\ndouble3 xformOp:translate = (0, 0, -9)",
                    'uniform token[] xformOpOrder = ["xformOp:translate"]')
        self.ferry("render", self.asking("Z", CLOSEST[0], others=[wall]), "--spp", 16, "-o", "out.exr")
        self.assertEqual(set(numpy.unique(read_exr(self.folder / "out.exr")["depth.Z"].round(3))), {4, 9})

    def test_each_renderers_words_for_the_closest_sample(self):
        for wish in (*CLOSEST, *LEAST):
            with self.subTest(wish):
                shot = self.shot(self.asking("Z", wish))
                self.assertEqual((shot["aovs"], shot["planar_depth"]), (["closest_depth"], True))
        for source, layer in {"P": "position", "N": "normal", "motionvector": "motion"}.items():
            self.assertEqual(self.aovs(source, CLOSEST[0]), [f"closest_{layer}"])

    def test_a_sharp_frame_has_closest_vectors_however_they_are_asked_for(self):
        def vectors(*options, outputs=()):
            stage = self.scene(camera(), card(0.25, moved(SLIDE)), *(outputs or [settings()]))
            self.ferry("render", stage, "--spp", 1, *options, "-o", "out.exr")
            return read_exr(self.folder / "out.exr")["motion.X"]

        mean = vectors("--aovs", "motion")
        self.assertGreater(mean.max(), 1)
        outputs = settings("rel products = </p>"), product("p", ["v"]), variable("v", "motionvector", CLOSEST[0])
        shot = self.write("shot.json", '{"aovs": ["closest_motion"]}')
        for closest in (vectors("--aovs", "closest_motion"), vectors("--shot", shot), vectors(outputs=outputs)):
            numpy.testing.assert_allclose(closest, mean, rtol=1e-6)

    def test_a_stage_may_ask_for_the_mean_as_well(self):
        variables = variable("mean", "Z", 'string arnold:filter = "gaussian_filter"'), variable("closest", "Z", CLOSEST[0])
        stage = self.scene(camera(), card(), settings("rel products = </p>"), product("p", ["mean", "closest"]), *variables)
        self.assertEqual(self.shot(stage)["aovs"], ["depth", "closest_depth"])

    def test_any_other_filter_that_is_no_mean_is_refused_by_name(self):
        wishes = [
            ("Z", 'string arnold:filter = "farthest_filter"', "arnold:filter"),
            ("Z", f"""{KARMA} = '["minmax",{{"mode":"zmax"}}]'""", "zmax"),
            ("Z", f"{KARMA} = '[\"minmax\",'", "karma:filter"),
            ("P", LEAST[0], "min"),
            ("RGBA", 'string arnold:filter = "variance_filter"', "variance"),
            ("albedo", CLOSEST[0], "closest"),
            ("diffuse", 'token ri:displayChannel:rule = "sum"', "sum"),
        ]
        for source, wish, mention in wishes:
            with self.subTest(wish):
                self.assert_fails(["shot", self.asking(source, wish)], "/v", mention, "outputs")


class Options(VariablesTest):
    def test_the_stock_layers_that_ferry_has(self):
        known = {
            ("CDA", "lpe"): ["albedo"],
            ("C[DV]A", "lpe"): ["albedo"],
            ("export_basecolor", "raw"): ["albedo"],
            ("ray:hitP", "raw"): ["position"],
            ("ray:noholdout;hitP", "raw"): ["position"],
            ("ray:noholdouts;hit", "raw"): [],
            ("ray:hitN", "raw"): ["normal"],
            ("ray:hitPz", "raw"): ["depth"],
            ("ray:motionvector", "raw"): ["motion"],
            ("C<...'coat'>.*L", "lpe"): ["v=C<...'coat'>.*L"],
            ("C<RG>.+L", "lpe"): ["v=C<R[GS]>.+L"],
            ("crypto_object01", "raw"): ["cryptomatte"],
            ("denoise_albedo", "raw"): ["albedo"],
            ("diffuse_direct_*", "raw"): ["diffuse_direct_*=C<RD>L"],
        }
        for (source, kind), aovs in known.items():
            with self.subTest(source):
                self.assertEqual(self.aovs(source, HUSK, kind=kind), aovs)
        self.assertEqual(self.aovs("__name", HUSK, CRYPTOMATTE, kind="primvar"), ["cryptomatte"])
        self.assertEqual(self.aovs("ray:pixelsamples", f"""{KARMA} = '["minmax",{{"mode":"max"}}]'""", kind="intrinsic"), [])

    def test_the_stock_layers_that_ferry_lacks(self):
        for source, kind, *body in (("asset_name", "primvar", CRYPTOMATTE), ("N", "raw", CRYPTOMATTE), ("ray:P", "raw"), ("volume_opacity", "raw")):
            with self.subTest(source):
                self.assert_fails(["shot", self.asking(source, *body, kind=kind)], "/v", source, "outputs")

    def test_arnolds_lobe_of_one_light_group(self):
        dome = prim("DomeLight", "dome", 'string primvars:arnold:aov = "sky"')
        self.assertEqual(self.aovs("diffuse_direct_sky", others=[dome]), ["diffuse_direct_sky=C<RD><L.'sky'>"])
        self.assertEqual(self.aovs("diffuse_sky", others=[dome]), ["diffuse_sky=C<RD>.*<L.'sky'>"])

    def test_husks_name_comes_first(self):
        names = 'string driver:parameters:aov:husk:name = "C_key"', 'string driver:parameters:aov:name = "older"'
        self.assertEqual(self.aovs("CDL", *names, kind="lpe"), ["C_key=CDL"])
        self.assertEqual(self.aovs("CDL", names[1], kind="lpe"), ["older=CDL"])

    def test_an_option_of_a_variable_that_changes_its_pixels_is_refused_by_name(self):
        for wish in (
            'string driver:parameters:aov:karma:utilitypathexpression = "C<TG>O"',
            "float driver:parameters:aov:karma:defaultvalue = 1000",
            'string driver:parameters:aov:husk:output_colorspace = "ACEScg"',
            'string ri:displayChannel:statistics = "variance"',
            "float3 ri:displayChannel:remap = (1, 1, 2)",
            'string arnold:camera = "/other"',
            "int driver:parameters:aov:never_heard_of = 1",
        ):
            with self.subTest(wish):
                self.assert_fails(["shot", self.asking("N", wish)], "/v", wish.split()[1], "outputs")
        harmless = 'string studio:owner = "x"\nfloat arnold:width = 2\nstring arnold:driver_exr:compression = "piz"\nstring arnold:camera = ""'
        self.assertEqual(self.aovs("N", harmless, 'string arnold:gaussian_filter:name = "f"'), ["normal"])

    def test_the_options_of_every_product_are_checked(self):
        def with_second(*body):
            products = product("first", []), product("second", [], 'token productName = "a.exr"', *body)
            return self.scene(camera(), card(), settings("rel products = [</first>, </second>]"), *products)

        self.shot(with_second(
            'string driver:parameters:husk:OpenEXR:compression = "zips"\nstring driver:parameters:artist = "me"\nbool arnold:tiled = 0',
            'string arnold:driver = "driver_exr"\nstring arnold:driver_exr:color_space = "auto"\nstring arnold:driver_tiff:color_space = "sRGB"',
        ))
        for wish in (
            'string arnold:driver_exr:color_space = "ACES2065-1"',
            "float2 ri:displayDriver:exposure = (2, 1)",
            "rel husk:orderedImageFilters = </first>",
            "bool karma:global:disable_lighting = 1",
        ):
            with self.subTest(wish):
                self.assert_fails(["shot", with_second(wish)], "/second", wish.split()[1], "outputs")
        deep = 'string arnold:driver = "driver_deepexr"'
        self.assertEqual(self.shot(with_second(deep, "float arnold:driver_deepexr:alpha_tolerance = 0.01"))["aovs"], ["deep"])
        self.assert_fails(["shot", with_second(deep, "bool karma:global:disable_lighting = 1")], "/second", "disable_lighting")
