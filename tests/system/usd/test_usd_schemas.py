"""Every schema of the pinned USD has a verdict, and the schemas of hosts that change a picture are refused."""

import json
import subprocess

import numpy

from usd_front import ONE_FACE, SKY, FrontTest, around, attribute, card, corners, placed
from usd_stages import prim

# Other tests show that these are read.
READ = """
    BasisCurves BlendShape Camera Capsule Capsule_1 Cone Cube Cylinder Cylinder_1 CylinderLight DiskLight DistantLight DomeLight DomeLight_1
    GeomSubset LightFilter Material Mesh NodeGraph OpenVDBAsset Plane PluginLightFilter PointInstancer Points RectLight RenderPass RenderProduct
    RenderSettings RenderVar Scope Shader SkelAnimation SkelRoot Skeleton Sphere SphereLight Volume Xform
    CollectionAPI ColorSpaceAPI ColorSpaceDefinitionAPI LODOverrideAPI LODRootAPI LightAPI MaterialBindingAPI MeshLightAPI MotionAPI NodeDefAPI
    RiMaterialAPI ShadowAPI ShapingAPI SkelBindingAPI StatementsAPI VisibilityAPI
"""
# A portal only guides sampling, and a draw mode is for viewports. The schemas of a particle field wait for their prim, which is refused,
# and a coordinate system or a spline for a node that is. A root of levels of detail says what to show if no heuristic is used.
HARMLESS = """
    Backdrop LODDistanceHeuristic LODScreenSizeHeuristic PhysicsCollisionGroup PhysicsDistanceJoint PhysicsFixedJoint PhysicsJoint
    PhysicsPrismaticJoint PhysicsRevoluteJoint PhysicsScene PhysicsSphericalJoint PortalLight SpatialAudio
    AccessibilityAPI AssetPreviewsAPI AuthorshipAPI ClaimsAPI CoordSysAPI GeomModelAPI HydraPrimAPI HydraRenderPassAPI LightListAPI ListAPI
    NodeGraphNodeAPI ParticleFieldKernelBaseAPI ParticleFieldKernelConstantSurfletAPI ParticleFieldKernelGaussianEllipsoidAPI
    ParticleFieldKernelGaussianSurfletAPI ParticleFieldOpacityAttributeAPI ParticleFieldOrientationAttributeAPI
    ParticleFieldPositionAttributeAPI ParticleFieldPositionBaseAPI ParticleFieldRadianceBaseAPI ParticleFieldScaleAttributeAPI
    ParticleFieldSphericalHarmonicsAttributeAPI PhysicsArticulationRootAPI PhysicsCollisionAPI PhysicsDriveAPI PhysicsFilteredPairsAPI
    PhysicsLimitAPI PhysicsMassAPI PhysicsMaterialAPI PhysicsMeshCollisionAPI PhysicsRigidBodyAPI RiSplineAPI SceneGraphPrimAPI SemanticsLabelsAPI
"""
UNDRAWN = "GenerativeProcedural GeometryLight HermiteCurves NurbsCurves NurbsPatch ParticleField ParticleField3DGaussianSplat PluginLight TetMesh"
PLATE = "asset backPlate:main:image = @plate.exr@"


def applying(*schemas):
    return f"prepend apiSchemas = {json.dumps(schemas)}"


def volume(field, metadata=""):
    return prim("Volume", "thing", "rel field:density = <field>", prim(field, "field"), metadata=metadata)


# Each has a prim that uses it, and words of its refusal.
REFUSED = {
    **{name: (prim(name, "thing"), name) for name in UNDRAWN.split()},
    "Field3DAsset": (volume("Field3DAsset"), "is no OpenVDBAsset"),
    "VolumeLightAPI": (volume("OpenVDBAsset", applying("VolumeLightAPI")), "without a light's controls"),
    "HydraGenerativeProceduralAPI": (prim("Xform", "thing", metadata=applying("HydraGenerativeProceduralAPI")), "HydraGenerativeProceduralAPI"),
    "BackPlateAPI": (prim("Camera", "thing", PLATE, 'token backPlate:main:plateVisibility = "all"', metadata=applying("BackPlateAPI:main")), "back plate"),
}
LIST_SCHEMAS = """
import json
from pxr import Plug, Tf, Usd
registry = Usd.SchemaRegistry
types = Plug.Registry.GetAllDerivedTypes(Tf.Type.FindByName("UsdSchemaBase"))
usable = [one for one in types if registry.IsConcrete(one) or registry.IsAppliedAPISchema(one)]
print(json.dumps({registry.GetSchemaTypeName(one): registry.IsMultipleApplyAPISchema(one) for one in usable}))
"""


class Verdicts(FrontTest):
    def schemas(self):
        """Whether each is applied under a name of its own."""
        return json.loads(subprocess.check_output([self.wheel_python("usd"), "-c", LIST_SCHEMAS]))

    def test_each_schema_has_one(self):
        self.assertEqual(sorted(self.schemas()), sorted([*READ.split(), *HARMLESS.split(), *REFUSED]))

    def test_the_harmless_change_no_bit(self):
        is_multiple = self.schemas()
        applied = [name + ":main" * is_multiple[name] for name in HARMLESS.split() if name.endswith("API")]
        typed = [prim(name, name) for name in HARMLESS.split() if not name.endswith("API")]
        wall = ONE_FACE, f"point3f[] points = {corners()}"
        plain = self.picture(self.front(SKY, prim("Mesh", "wall", *wall)), spp=1).rgb
        stage = self.front(SKY, prim("Mesh", "wall", *wall, metadata=applying(*applied)), *typed)
        numpy.testing.assert_array_equal(self.picture(stage, spp=1).rgb, plain)

    def test_the_refused_are_refused(self):
        for name, (text, words) in REFUSED.items():
            with self.subTest(name):
                self.assert_fails(["shot", self.front(card("wall"), text), "--camera", "/camera"], "/thing", words, "--allow")


class OfHosts(FrontTest):
    def groom(self, *schemas, body=""):
        return self.front(prim("Xform", "groom", body, card("hair"), metadata=applying(*schemas)))

    def test_one_that_moves_geometry_is_refused_by_its_name(self):
        for schema in ("HoudiniHairDeformAPI", "HoudiniApexShapeDeformAPI:body", "HoudiniApexXformBindingAPI", "HoudiniNewAPI", "StudioWrapDeformerAPI"):
            name = schema.partition(":")[0]
            with self.subTest(schema):
                self.assert_fails(["shot", self.groom(schema)], f"only these, give --allow {name}\n", "--allow renderer-nodes\n")
                self.shot(self.groom(schema), "--allow", name)
        self.shot(self.groom("HoudiniHairDeformAPI", body='token visibility = "invisible"'))

    def test_those_of_editors_simulations_and_pipelines_pass(self):
        self.shot(self.groom("HoudiniSelectableAPI", "HoudiniLightBarnDoorAPI", "PhysxDeformableBodyAPI", "KarmaObjectSettingsAPI", "StudioAssetAPI"))

    def test_a_back_plate_is_refused_if_the_camera_in_use_sees_it(self):
        def stage(*lines):
            return self.front(card("wall"), prim("Camera", "plated", *lines, metadata=applying("BackPlateAPI:main")))

        self.assert_fails(["shot", stage(PLATE), "--camera", "/plated"], "--allow BackPlateAPI\n", "--allow camera\n")
        self.shot(stage(PLATE), "--camera", "/camera")
        self.shot(stage(PLATE, 'token backPlate:main:plateVisibility = "mute"'), "--camera", "/plated")
        self.shot(stage(), "--camera", "/plated")


LEVELS = [card(name, placed(translate=(x, 0, 0))) for name, x in (("fine", -1), ("middling", 0), ("coarse", 1))]


def tree(*body, specifier="def"):
    return prim("Xform", "tree", *body, *LEVELS, metadata=applying("LODRootAPI"), specifier=specifier)


def override(mode, *prims, index=0, name="set"):
    return prim("Xform", name, f'token lod:override:mode = "{mode}"', f"float lod:override:index = {index}", *prims, metadata=applying("LODOverrideAPI"))


def copy(name, y, *body):
    return prim("Xform", name, placed(translate=(0, y, 0)), *body, metadata="instanceable = true\nreferences = </tree>")


class LevelsOfDetail(FrontTest):
    def shown(self, *prims, rows=(0,), time=1):
        """The numbers of the levels that are drawn, in each row."""
        alpha = self.picture(self.front(SKY, card("mark", placed(translate=(0, 9, 0))), *prims), "--time", time, spp=1)["A"]
        return [[x + 1 for x in (-1, 0, 1) if around(alpha, x, y) > 0.5] for y in rows]

    def test_a_root_shows_its_default_level(self):
        self.assertEqual(self.shown(tree()), [[0]])
        for index, level in ((1, 1), (7, 2), (-1, 0)):
            self.assertEqual(self.shown(tree(f"int lod:default:index = {index}")), [[level]])

    def test_a_child_that_is_not_active_is_no_level(self):
        self.assertEqual(self.shown(tree("int lod:default:index = 1", prim("Xform", "gone", metadata="active = false"))), [[1]])

    def test_the_nearest_override_decides(self):
        self.assertEqual(self.shown(override("indexedLOD", tree(), index=1.7)), [[2]])
        self.assertEqual(self.shown(override("allLOD", override("inherited", tree()))), [[0, 1, 2]])
        self.assertEqual(self.shown(override("noLOD", tree())), [[]])
        self.assertEqual(self.shown(override("noLOD", override("noOverride", tree()))), [[0]])

    def test_each_instance_has_its_own_level(self):
        copies = copy("a", -1), copy("b", 0, "int lod:default:index = 1"), override("indexedLOD", copy("c", 1), index=2)
        self.assertEqual(self.shown(tree(specifier="class"), *copies, rows=(-1, 0, 1)), [[0], [1], [2]])

    def test_so_has_the_prototype_of_a_point_instancer(self):
        points = "int[] protoIndices = [0, 0]\npoint3f[] positions = [(0, 0, 0), (0, 1, 0)]\nrel prototypes = <tree>"
        self.assertEqual(self.shown(prim("PointInstancer", "forest", points, tree("int lod:default:index = 2")), rows=(0, 1)), [[2], [2]])

    def test_the_level_may_change_with_the_frame(self):
        changing = tree(attribute("int lod:default:index", {1: 0, 2: 2}))
        self.assertEqual([self.shown(changing, time=time) for time in (1, 2)], [[[0]], [[2]]])

    def test_a_level_that_is_left_out_need_not_exist_and_is_not_refused(self):
        others = prim("Xform", "heavy", metadata="payload = @./gone.usda@"), prim("NurbsPatch", "smooth")
        self.assertEqual(self.shown(tree("int lod:default:index = 2", *others)), [[0]])

    def test_processes_that_share_the_walk_agree(self):
        forest = [prim("Xform", f"lot{number}", tree(f"int lod:default:index = {number % 3}")) for number in range(300)]
        self.assertEqual(self.info(self.front(*forest), "--threads", 4)["triangles"], 2 * 300)
