"""What the walk over a stage does with each prim that it meets."""

import dataclasses

from pxr import Sdf, Usd, UsdGeom, UsdRender

from composition.prim_types import TypeTest
from composition.traversal import Scope, Traversal
from context import Context
from prototypes import SceneWriter
from sharing.keys import UnitKeys
from sharing.memos import Memos
from shot.camera import Framing
from shot.roster import Roster
from shot.settings import check_options
from stream import blaming

sets_the_frame = TypeTest(UsdGeom.Camera, UsdRender.Settings)


@dataclasses.dataclass
class World:
    context: Context
    traversal: Traversal
    writer: SceneWriter
    framing: Framing
    roster: Roster
    keys: UnitKeys
    memos: Memos | None
    settings_met: list[Sdf.Path] = dataclasses.field(default_factory=list)

    def add(self, prim: Usd.Prim, scope: Scope) -> bool:
        """Returns whether the prim gives the shot a light, a camera or settings."""
        self.context.stream.outlet.begin_turn()
        if is_of_the_frame := sets_the_frame(prim):
            self._add_to_frame(prim)
        elif scope.controls and prim.GetTypeName() == "ArnoldOptions":
            with blaming(prim.GetPath()):
                check_options(self.context, prim)
        lights, objects = len(self.writer.world.lights), len(self.writer.objects)
        self.writer.add_to_world(prim, scope)
        self.context.stage.report_complaints(prim.GetPath())
        if prim.IsInstance() and self.framing.offer_within(prim):
            is_of_the_frame = True
        self.roster.add_shown(prim, scope)
        is_of_the_shot = is_of_the_frame or len(self.writer.world.lights) > lights
        if scribe := self.context.stream.scribe:
            scribe.end_prim(prim.GetPath(), self.writer.objects, objects, is_of_the_shot)
        return is_of_the_shot

    def _add_to_frame(self, prim: Usd.Prim) -> None:
        if prim.IsA(UsdGeom.Camera):
            self.framing.offer(prim)
        else:
            self.settings_met.append(prim.GetPath())
