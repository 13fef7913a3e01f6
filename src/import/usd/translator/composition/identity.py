"""Names for native prototypes."""

from pxr import Pcp, Sdf, Usd

from composition.clips import specs_with_clips
from composition.nodes import own_nodes
from composition.stage import Stage
from findings import Findings
from stream import digest


class Identities:
    """USD's own names for prototypes change from run to run, and when a payload is loaded again."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._arcs: dict[Sdf.Path, tuple[list[object], str, Findings]] = {}  # By prototype, with their identity.

    def of(self, instance: Usd.Prim) -> str:
        """It is equal for instances that share their descendants, whichever of them a process has read first."""
        stage = self._stage
        if (shared := instance.GetPrototype().GetPath()) not in self._arcs:
            with stage.notebook.apart() as findings:
                arcs = _arcs_of(stage, instance)
            self._arcs[shared] = arcs, digest(*arcs, []), findings
        arcs, identity, findings = self._arcs[shared]
        stage.notebook.recall(findings)
        clips = list(_clips_of(stage, instance)) if stage.is_animated else []
        return digest(*arcs, clips) if clips else identity


def _arcs_of(stage: Stage, instance: Usd.Prim) -> list[object]:
    """They stand for all the instances of a prototype, so they have only what USD's own key for instances has, in its order."""
    arcs, index = [], instance.GetPrimIndex()
    for node in own_nodes(index.rootNode):
        if node.hasSpecs and node.CanContributeSpecs():
            offset = node.mapToRoot.timeOffset
            name = stage.name_of_layer(node.layerStack.identifier.rootLayer)
            variables = str(sorted(node.layerStack.expressionVariables.GetVariables().items()))
            is_variant = node.arcType == Pcp.ArcTypeVariant
            arcs.append((name, variables, str(node.path), is_variant, offset.offset, offset.scale))
    return [arcs, index.ComposeAuthoredVariantSelections()]


def _clips_of(stage, instance):
    """Those of its ancestors reach its descendants too."""
    for path in instance.GetPath().GetPrefixes():
        prim = stage.usd.GetPrimAtPath(path)
        for spec, offset in specs_with_clips(prim) if prim.HasAuthoredMetadata("clips") else ():
            below = str(instance.GetPath().MakeRelativePath(path))
            clips = str(spec.GetInfo("clips")), str(prim.GetMetadata("clipSets"))
            yield stage.name_of_layer(spec.layer), below, clips, offset.offset, offset.scale
