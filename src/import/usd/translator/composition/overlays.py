"""Opens a stage that may be under an overlay. See journal/hydra-delegate.md.

An overlay is a layer of edits whose last sublayer is a stage, and whose custom data has the key MARK. Ferry opens it as
part of that stage's session, so the stage stays the root. Its things then keep their names, and its memos still hold.
"""

import contextlib
from typing import Any

from pxr import Ar, Sdf, Tf, Usd

# It is a dictionary. `unsaved` may list layers whose content is that of the files in `copies`, and `muted` layers that are left out.
# `exact` is as in ../../../exact_values.h.
MARK = "ferry:overlay"
OF_ONE_LAYER = {"subLayers", "subLayerOffsets", "customLayerData", "layerRelocates", "primOrder"}

COPIES: dict[str, str] = {}  # The file that has the content of each unsaved layer, by the layer's own file.
_held: list[Sdf.Layer] = []  # USD would read a layer again once its payloads had been unloaded.


def open_stage(file: str) -> Usd.Stage:
    root: Sdf.Layer = None
    notes = None
    with contextlib.suppress(Tf.ErrorException):  # Opening it as a stage says what is wrong.
        notes = _notes_of(root := Sdf.Layer.FindOrOpen(file))
    if notes is None:
        return Usd.Stage.Open(file, Usd.Stage.LoadNone)

    overlays, muted = [], []
    while notes is not None:
        overlays.append(root)
        muted.extend(notes.get("muted", ()))
        name = root.ComputeAbsolutePath(root.subLayerPaths[-1])
        del root.subLayerPaths[-1]
        with Ar.ResolverContextBinder(Ar.GetResolver().CreateDefaultContextForAsset(name)):
            for identifier, copy in zip(notes.get("unsaved", ()), notes.get("copies", ()), strict=True):
                _held.append(layer := _opened(identifier))
                layer.TransferContent(_opened(copy))
                COPIES[layer.realPath] = copy
            root = _opened(name)
        notes = None if root in overlays else _notes_of(root)
    stage = Usd.Stage.Open(root, _session_of(overlays, root), Usd.Stage.LoadNone)
    stage.MuteAndUnmuteLayers(muted, [])
    return stage


def exact_values_of(stage: Usd.Stage) -> str:
    """Those of the strongest overlay that was written from a shot."""
    notes = (Sdf.Layer.Find(name).customLayerData[MARK] for name in stage.GetSessionLayer().subLayerPaths)
    return next((str(note["exact"]) for note in notes if "exact" in note), "")


def _notes_of(layer: Sdf.Layer | None) -> dict[str, Any] | None:
    """It is None unless the layer is an overlay."""
    if not layer or not layer.subLayerPaths or not layer.subLayerOffsets[len(layer.subLayerPaths) - 1].IsIdentity():
        return None
    with contextlib.suppress(UnicodeError):
        if isinstance(notes := layer.customLayerData.get(MARK), dict):
            return notes
    return None


def _opened(name: str) -> Sdf.Layer:
    if not (layer := Sdf.Layer.FindOrOpen(name)):
        raise ValueError(f"the layer {name} is missing")
    return layer


def _session_of(overlays: list[Sdf.Layer], root: Sdf.Layer) -> Sdf.Layer:
    """It is a layer of its own, since the translator chooses variants in it."""
    session = Sdf.Layer.CreateAnonymous()
    session.subLayerPaths = [overlay.identifier for overlay in overlays]
    for overlay in reversed(overlays):
        for key in set(overlay.pseudoRoot.ListInfoKeys()) - OF_ONE_LAYER:
            session.pseudoRoot.SetInfo(key, overlay.pseudoRoot.GetInfo(key))
    # A session's times are the stage's, where a mere sublayer's would be at 24 to a second.
    for overlay in overlays:
        if not overlay.HasTimeCodesPerSecond() and not overlay.HasFramesPerSecond():
            overlay.timeCodesPerSecond = (session if session.HasTimeCodesPerSecond() else root).timeCodesPerSecond
    return session
