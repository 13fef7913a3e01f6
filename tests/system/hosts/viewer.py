"""A host, run by conda-forge's Python. It opens the stage that it is given, and runs each line of its input.

It answers each with the JSON of `answer`, or of the error.
"""

import json
import sys

from pxr import Sdf, Tf, Usd, UsdAppUtils, UsdGeom, UsdImagingGL, UsdLux

PLUGIN = "HdFerryRendererPlugin"
stage = Usd.Stage.Open(sys.argv[1])
recorder = UsdAppUtils.FrameRecorder(PLUGIN, False)
recorder.SetImageWidth(64)
recorder.SetColorCorrectionMode("disabled")
recorder.SetCameraLightEnabled(False)
recorder.SetPrimaryCameraPrimPath("/camera")
parameters = UsdImagingGL.Engine.Parameters()
parameters.rendererPluginId, parameters.gpuEnabled = PLUGIN, False
engine = UsdImagingGL.Engine(parameters)
engine.SetRendererAov("color")
engine.SetRenderBufferSize((64, 32))
engine.SetRenderViewport((0, 0, 64, 32))
engine.SetCameraPath("/camera")


def record(image):
    return recorder.Record(stage, UsdGeom.Camera.Get(stage, "/camera"), 0, image)


def draw():
    """As a viewer does, once."""
    engine.Render(stage.GetPseudoRoot(), UsdImagingGL.RenderParams())
    return engine.GetRenderStats() | {"is_converged": engine.IsConverged()}


names = {"Sdf": Sdf, "Usd": Usd, "UsdGeom": UsdGeom, "UsdLux": UsdLux, "stage": stage, "engine": engine, "record": record, "draw": draw}
for line in sys.stdin:
    names["answer"] = None
    try:
        exec(json.loads(line), names)  # noqa: S102
    except Tf.ErrorException as error:
        names["answer"] = {"error": str(error)}
    print(json.dumps(names["answer"]), flush=True)
