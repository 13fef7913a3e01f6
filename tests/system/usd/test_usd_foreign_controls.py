"""What only another renderer reads, on lights, cameras and render settings."""

from usd_stages import CAMERA, UsdTest, prim, shader, square


def dome(node, *body):
    graph = prim("ArnoldNodeGraph", "graph", "token outputs:color.connect = </graph/node.outputs:out>", node)
    return prim("DomeLight", "sky", 'string primvars:arnold:shaders = "/graph"', *body), graph


class ForeignControls(UsdTest):
    def assert_refused(self, kind, *prims):
        self.assert_fails(["shot", self.stage(square("card"), *prims)], f"--allow {kind}")

    def test_a_dome_whose_colour_is_a_shader_is_refused_unless_that_is_its_own_image(self):
        self.image("sky.exr", [[(0.6, 0.2, 0.1)]])
        image = shader("node", "arnold:image", 'string filename = "/show/sky.exr"')
        self.assert_refused("renderer-nodes", *dome(shader("node", "arnold:physical_sky")))
        self.assert_refused("renderer-nodes", *dome(image))
        stage = self.stage(square("card", 7, 3), *dome(image, "asset inputs:texture:file = @sky.exr@"))
        self.assert_row(self.render(stage).rgb, [(0.6, 0.2, 0.1)])

    def test_rendermans_controls_of_a_light_are_refused_unless_they_are_idle(self):
        self.assert_refused("lights", prim("RectLight", "lamp", "float inputs:ri:light:intensityNearDist = 3"))
        idle = "float inputs:ri:light:intensityNearDist = 0\nvector3f inputs:ri:light:colorMapGamma = (1, 1, 1)"
        self.assertEqual(len(self.shot(self.stage(square("card"), prim("RectLight", "lamp", idle)))["lights"]), 1)

    def test_labels_and_a_default_source_of_motion_are_not_refused(self):
        texts = {"dcc_name": "pCube1", "toon_id": "hero", "motion_vector_source": "velocityPV"}
        controls = [f'string primvars:arnold:{name} = "{text}"' for name, text in texts.items()]
        self.shot(self.stage(square("card", 0, 0, *controls, "bool omni:rtx:enableShadowTerminatorFix = 1")))

    def test_a_lens_of_arnolds_or_karmas_is_refused(self):
        def stage(text):
            return self.layer("stage.usda", CAMERA.replace("{", "{\n" + text), square("card"))

        for text in ('token primvars:arnold:camera = "fisheye_camera"', "bool karma:camera:use_lensshader = 1"):
            self.assert_fails(["shot", stage(text)], "--allow camera")
        idle = 'token primvars:arnold:camera = "ortho_camera"\nfloat[] primvars:arnold:radial_distortion = [0]'
        self.assertEqual(self.shot(stage(idle))["camera"]["orthographic_height"], 4)

    def test_arnolds_atmosphere_and_background_are_refused(self):
        for name, kind in (("atmosphere", "volumes"), ("background", "renderer-nodes")):
            self.assert_refused(kind, prim("RenderSettings", "settings", f'string arnold:global:{name} = "/graph"'))
        self.shot(self.stage(square("card"), prim("RenderSettings", "settings", 'string arnold:global:atmosphere = ""')))
