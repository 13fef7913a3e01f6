"""The shutter is needed for the first prim that moves, though the camera may be the stage's last, in a payload."""

import os

from pxr import UsdGeom

from composition.distinct import distinct_prims
from composition.stage import Stage
from composition.traversal import Scope, Traversal
from context import Context
from shot.camera import Framing
from shot.roster import Roster
from shot.settings import RenderSettings
from shutter import Shutter
from stream import Stream


class EarlyShutter:
    """It is worked out only if something may move."""

    def __init__(self, context: Context, settings: RenderSettings) -> None:
        self._context = context
        self._settings = settings
        self._framing = Framing(context, context.request.camera, settings.purposes)
        self._framing.choose(settings)
        self._found = self._framing.shutter() if self._framing.has_own_camera else None

    def __call__(self) -> Shutter:
        self._context.findings.uses_shutter = True
        self._found = self._found or self._look_ahead()
        return self._found

    def confirm(self, shutter: Shutter) -> None:
        if self._context.findings.uses_shutter and shutter != self():
            text = "a payload changes the shutter too late for what moves; name the camera, and the render settings"
            self._context.stream.unsupported("/", "motion", text)

    def _look_ahead(self) -> Shutter:
        """On a stage of its own, so that nothing is unloaded under the walk that asks."""
        request = self._context.request
        if not any(prim.HasPayload() for prim in distinct_prims(self._context.stage.usd.GetPseudoRoot())):
            return self._framing.shutter()
        with open(os.devnull, "wb") as nowhere:
            stream = Stream(nowhere)
            ahead = Context(Stage(request, stream), stream, request)
            framing = Framing(ahead, "", self._settings.purposes)
            for prim, _ in Traversal(ahead, self._settings.purposes).under(ahead.stage.usd.GetPseudoRoot(), Scope()):
                if prim.IsA(UsdGeom.Camera):
                    framing.offer(prim)
                    break
                if prim.IsInstance():
                    framing.offer_within(prim)
            framing.choose(self._settings)
            if ahead.findings.hidden:
                roster = Roster(ahead, self._settings)
                roster.add_hidden()
                framing.reconsider(roster.cameras)
            return framing.shutter()
