"""The whole layer, as ../../layer_writer.h asks for it."""

import json
import pathlib

from pxr import Sdf

from composition.overlays import MARK, OF_ONE_LAYER
from composition.stage import Stage
from request import Request
from stream import Stream
from writing.edits import Layer
from writing.frame import write_frame
from writing.lights import write_lights


def write_layer(request: Request, stream: Stream) -> None:
    task = json.loads(pathlib.Path(request.task).read_text())
    layer = Layer(Stage(request, stream), task["place"])
    # USD takes a stage's units, rate and range only from its root layer.
    below = Sdf.Layer.OpenAsAnonymous(request.file, metadataOnly=True)
    for key in set(below.pseudoRoot.ListInfoKeys()) - OF_ONE_LAYER - {"documentation", "comment"}:
        layer.sdf.pseudoRoot.SetInfo(key, below.pseudoRoot.GetInfo(key))
    layer.sdf.subLayerPaths = [layer.asset(str(pathlib.Path(request.file).absolute()))]
    layer.sdf.customLayerData = {MARK: {"exact": task["exact"]}}
    write_frame(layer, task["own"], task["wanted"], request.camera)
    write_lights(layer, task["own"]["lights"], task["wanted"]["lights"])
    stream.write("layer", text=layer.sdf.ExportToString())
