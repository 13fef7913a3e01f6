"""Where the bytes of an image are, for Ferry to read by itself."""

import contextlib
import math
import os
import re

from pxr import Ar, Sdf, Usd

from composition.changes import UDIM_MARK, note_missing, note_resolution, note_use
from composition.searches import note_search, resolve_in, tiles_of
from findings import Search
from studio.plugins import has_resolver, is_file

FRAME_MARK = re.compile(r"\{(0\d)?frame}")  # MaterialX's, with its padding.
NAME_TO_SEARCH = "ferry_name_to_search"  # In custom data: an image's name as its MaterialX file has it.
FLOAT_FORMATS = (b"v/1", b"PF", b"Pf", b"II", b"MM", b"#?")  # How EXR, PFM, TIFF and HDR files start.


def locate(path):
    """A file, or a range of one: a .usdz stores what it holds without compression."""
    if not is_file(path):
        raise ValueError(f"the resolver gives {path}, but Ferry reads an image or a grid only from a file")
    package, inner = Ar.SplitPackageRelativePathInner(path)
    if not inner:
        return {"path": path}
    outer = locate(package)
    entry = Sdf.ZipFile.Open(package).GetFileInfo(inner)
    return {"path": outer["path"], "offset": outer.get("offset", 0) + entry.dataOffset, "size": entry.size}


def locate_image(context, attribute):
    """The file or the UDIM set that an attribute names. It is None if there is none, with a warning if
    there should be one."""
    asset = context.value(attribute)
    if not isinstance(asset, (str, Sdf.AssetPath)) or not getattr(asset, "path", asset):
        return None
    stage, layer = context.stage, _layer_with_value(attribute, context.time)
    if FRAME_MARK.search(written := getattr(asset, "path", asset)):
        asset = _at_frame(context, written)
    if is_text := isinstance(asset, str):
        asset = Sdf.AssetPath(asset, resolve_in(layer, asset))
    asset = with_slashes(context, asset, attribute, is_for_the_stage=not is_text)
    if Ar.IsPackageRelativePath(asset.path):
        package, _ = Ar.SplitPackageRelativePathOuter(asset.path)
        if found := resolve_in(layer, package):
            stage.packages.require_whole(found)
    # The layer that stands for a MaterialX file has no folder, so its paths have been made absolute.
    label = os.path.basename(Ar.SplitPackageRelativePathInner(asset.path)[1] or asset.path) if layer.anonymous else asset.path
    if layer != stage.usd.GetRootLayer():  # Assets often have files of the same name.
        label = f"{layer.defaultPrim} {label}".strip()
    searched = _at_frame(context, attribute.GetCustomDataByKey(NAME_TO_SEARCH) or "").replace("\\", "/") if layer.anonymous else None
    if searched and not asset.resolvedPath:
        note_missing(searched, "")
    if UDIM_MARK.search(asset.path):
        if paths := tiles_of(layer, asset.path, context.findings) or (searched and tiles_of(layer, searched, context.findings)):
            for path in paths.values():
                note_use(path, context.findings)
            name = stage.names.of(tuple(paths.values()), label)
            tiles = [{"number": tile, "name": f"{name} {tile}", **locate(paths[tile])} for tile in paths]
            return {"name": name, "tiles": tiles}
    elif path := asset.resolvedPath or (searched and _resolve(context, layer, searched)):
        note_use(path, context.findings)
        return {"name": stage.names.of(path, label), **locate(path)}
    context.unsupported(attribute.GetPrim(), "missing-files", f"{asset.path} is missing, so a default takes its place")
    return None


def with_slashes(context, asset: Sdf.AssetPath, attribute: Usd.Attribute, is_for_the_stage: bool = True) -> Sdf.AssetPath:
    """In the place of backslashes, which tools on Windows write, unless those lead to a file. It notes the search."""
    if asset.path and not UDIM_MARK.search(asset.path):
        layer = _layer_with_value(attribute, context.time)
        note_missing(asset.path, user := layer.realPath)
        if has_resolver():
            note_resolution(Sdf.ComputeAssetPathRelativeToLayer(layer, asset.path), asset.resolvedPath)
        note_search(Search(asset.path, user, asset.resolvedPath, is_for_the_stage), context.findings)
    if asset.resolvedPath or "\\" not in asset.path:
        return asset
    path = asset.path.replace("\\", "/")
    return Sdf.AssetPath(path, "" if UDIM_MARK.search(path) else _resolve(context, _layer_with_value(attribute, context.time), path))


def may_hold_floats(file):
    """Of what `locate_image` has found. Ferry reports a file that cannot be read."""
    for part in file.get("tiles", [file]):
        with contextlib.suppress(OSError), open(part["path"], "rb") as stream:
            stream.seek(part.get("offset", 0))
            if stream.read(3).startswith(FLOAT_FORMATS):
                return True
    return False


def _at_frame(context, name: str) -> str:
    def number(mark: re.Match[str]) -> str:
        context.findings.is_animated = True
        return format(math.floor(context.time.GetValue()), mark[1] or "")

    return FRAME_MARK.sub(number, name)


def _layer_with_value(attribute, time):
    """A relative path starts from there. Stronger layers may give the attribute only metadata."""
    specs = attribute.GetPropertyStack(time)
    return next((s for s in specs if s.HasDefaultValue() or s.HasInfo("timeSamples")), specs[0]).layer


def _resolve(context, layer: Sdf.Layer, name: str) -> str:
    found = resolve_in(layer, name)
    note_search(Search(name, layer.realPath, found, False), context.findings)
    return found
