"""What moves while the shutter is open is refused, and nothing else is."""

from test_usd_camera import OPEN, SLIDE, CameraTest, camera, card, moved, settings
from test_usd_composition import INSTANCE, instancer
from test_usd_omissions import SKINS, pose, skeleton, skinned
from usd_stages import prim

CORNERS = "[(0, 0, -4), (1, 0, -4), (0, {}, -4)]"


def triangle(*body):
    return prim("Mesh", "it", "int[] faceVertexCounts = [3]\nint[] faceVertexIndices = [0, 1, 2]", *body)


def morphing(*heights):
    samples = ", ".join(f"{time}: {CORNERS.format(height)}" for time, height in enumerate(heights))
    return triangle(f"point3f[] points.timeSamples = {{{samples}}}")


def flowing(speed):
    return triangle(f"point3f[] points = {CORNERS.format(1)}", f"vector3f[] velocities = {[(speed, 0, 0)] * 3}")


def rigged(last):
    steps = f"translations.timeSamples = {{1: [(0, 0, 0)], 3: [({last}, 0, 0)]}}"
    animation = pose("pose", 0).replace("translations = [(0, 0, 0)]", steps)
    return prim("SkelRoot", "it", skeleton("rel skel:animationSource = </it/pose>"), animation, skinned("/it"), metadata=SKINS)


def scattered(last):
    steps = f"positions.timeSamples = {{1: [(0, 0, 0)], 3: [({last}, 0, 0)]}}"
    return instancer("it", [(0, 0, 0)], [0], prim("Cube", "a")).replace("positions = [(0, 0, 0)]", steps)


class Motion(CameraTest):
    def assert_refused(self, stage, *mentions, options=()):
        self.assert_fails(["render", stage, "--spp", 1, "-o", "out.exr", *options], "--allow motion", *mentions)

    def test_each_way_of_moving_is_refused(self):
        asset = prim("Xform", "asset", prim("Cube", "part", moved(SLIDE)), specifier="class")
        movers = [
            prim("Xform", "it", moved(SLIDE), card()),
            prim("Cube", "it", moved("{1.75: 0, 2: 20, 2.25: 0}", "rotateY", "float")),
            prim("Sphere", "it", "double radius.timeSamples = {1: 1, 3: 2}"),
            prim("SphereLight", "it", moved(SLIDE)),
            prim("DistantLight", "it", moved("{1: 0, 3: 20}", "rotateY", "float")),
            asset + prim("Xform", "it", metadata=f"references = </asset>\n{INSTANCE}"),
            morphing(1, 1, 1, 2),
            flowing(1),
            rigged(1),
            scattered(1),
        ]
        for mover in movers:
            with self.subTest(mover):
                self.assert_refused(self.scene(camera(OPEN), mover), "/it")

    def test_what_stands_still_or_is_not_shown_is_not(self):
        still = [
            prim("Xform", "it", moved("{0: (5, 0, 0), 1: (0.1, 0, 0), 3: (0.1, 0, 0), 4: (7, 0, 0)}"), card()),
            prim("Xform", "it", moved(SLIDE), 'token visibility = "invisible"', card()),
            prim("Xform", "it", moved(SLIDE), card(1, 'uniform token[] xformOpOrder = ["!resetXformStack!"]')),
            prim("Xform", "it", moved(SLIDE), prim("DomeLight", "sky"), prim("Mesh", "empty")),
            prim("Cube", "it", moved(SLIDE), "float motion:blurScale = 0", metadata='prepend apiSchemas = ["MotionAPI"]'),
            morphing(2, 1, 1, 1, 2),
            flowing(0),
            rigged(0),
            scattered(0),
        ]
        for each in still:
            with self.subTest(each):
                self.info(self.scene(camera(OPEN), prim("Cube", "box"), each))

    def test_nothing_is_refused_under_a_closed_shutter(self):
        mover = card(0.25, moved(SLIDE))
        self.info(self.scene(camera(), mover))
        self.info(self.scene(camera(OPEN), mover, settings("uniform bool disableMotionBlur = 1")))
        self.assert_box(self.picture(self.scene(camera(OPEN), mover, settings()), shutter=0), 28, 28, 36, 36)

    def test_what_rides_with_the_camera_is_refused_whoever_opens_the_shutter(self):
        self.assert_refused(self.scene(prim("Xform", "car", moved(SLIDE), camera(OPEN), card())), "/car/card")
        stage = self.scene(prim("Xform", "car", moved(SLIDE), camera(), card()), settings())
        self.assert_refused(stage, "/car/card", options=("--shot", self.write("open.json", '{"shutter": 0.5}')))
        self.picture(stage, "--allow", "motion", shutter=0.5)

    def test_the_camera_may_come_last_and_from_a_payload(self):
        self.layer("rig.usda", prim("Xform", "rig", camera(OPEN)))
        self.layer("prop.usda", prim("Cube", "prop", moved(SLIDE)))
        parts = (prim("", name, metadata=f"payload = @{name}.usda@</{name}>") for name in ("prop", "rig"))
        self.assert_refused(self.scene(*parts), "/prop", options=("--memory", "64MB"))
