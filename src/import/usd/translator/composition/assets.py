"""Where the bytes of an image are, for Ferry to read by itself."""

import contextlib
import math
import os
import re
from collections.abc import Callable

from pxr import Ar, Sdf, Usd

from composition.changes import UDIM_MARK, is_searched_for, note_missing, note_resolution, note_tiles
from studio.plugins import has_resolver, is_file

FRAME_MARK = re.compile(r"\{(0\d)?frame}")  # MaterialX's, with its padding.
FIRST_TILE = 1001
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
    if isinstance(asset, str):
        asset = Sdf.AssetPath(asset, _resolve(layer, asset))
    asset = with_slashes(context, asset, attribute)
    if Ar.IsPackageRelativePath(asset.path):
        package, _ = Ar.SplitPackageRelativePathOuter(asset.path)
        if found := _resolve(layer, package):
            stage.packages.require_whole(found)
    # The layer that stands for a MaterialX file has no folder, so its paths have been made absolute.
    label = os.path.basename(Ar.SplitPackageRelativePathInner(asset.path)[1] or asset.path) if layer.anonymous else asset.path
    if layer != stage.usd.GetRootLayer():  # Assets often have files of the same name.
        label = f"{layer.defaultPrim} {label}".strip()
    searched = _at_frame(context, attribute.GetCustomDataByKey(NAME_TO_SEARCH) or "").replace("\\", "/") if layer.anonymous else None
    if searched and not asset.resolvedPath:
        note_missing(searched, "")
        note_tiles(searched, "")
        context.findings.tile_sets.add((searched, ""))
    if UDIM_MARK.search(asset.path):
        note_tiles(asset.path, layer.realPath)
        context.findings.tile_sets.add((asset.path, layer.realPath))
        if paths := _find_tiles(layer, asset.path) or (searched and _find_tiles(layer, searched)):
            context.findings.files.update(paths.values())
            name = stage.names.of(tuple(paths.values()), label)
            tiles = [{"number": tile, "name": f"{name} {tile}", **locate(paths[tile])} for tile in paths]
            return {"name": name, "tiles": tiles}
    elif path := asset.resolvedPath or (searched and _resolve(layer, searched)):
        context.findings.files.add(path)
        return {"name": stage.names.of(path, label), **locate(path)}
    context.unsupported(attribute.GetPrim(), "missing-files", f"{asset.path} is missing, so a default takes its place")
    return None


def with_slashes(context, asset: Sdf.AssetPath, attribute: Usd.Attribute) -> Sdf.AssetPath:
    """In the place of backslashes, which tools on Windows write, unless those lead to a file. It notes where the file is missing."""
    if asset.path and not UDIM_MARK.search(asset.path):
        layer = _layer_with_value(attribute, context.time)
        note_missing(asset.path, user := layer.realPath)
        if has_resolver():
            note_resolution(Sdf.ComputeAssetPathRelativeToLayer(layer, asset.path), asset.resolvedPath)
        if is_searched_for(name := asset.path if asset.resolvedPath else asset.path.replace("\\", "/")):
            context.findings.searches.add((name, user))
        context.findings.is_fickle |= not asset.resolvedPath and "\\" not in asset.path
    if asset.resolvedPath or "\\" not in asset.path:
        return asset
    path = asset.path.replace("\\", "/")
    return Sdf.AssetPath(path, _resolve(_layer_with_value(attribute, context.time), path))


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


def _resolve(layer, path):
    identifier = Sdf.ComputeAssetPathRelativeToLayer(layer, path)
    resolved = Ar.GetResolver().Resolve(identifier).GetPathString()
    note_resolution(identifier, resolved)
    return resolved


def _tile_path(pattern: str, number: int) -> str:
    """MaterialX's <UVTILE> counts columns and rows from one."""
    row, column = divmod(number - FIRST_TILE, 10)
    return UDIM_MARK.sub(lambda mark: f"u{column + 1}_v{row + 1}" if mark[0].upper() == "<UVTILE>" else str(number), pattern)


def _find_tiles(layer, pattern):
    return resolve_tiles(lambda name: _resolve(layer, name), pattern)


def resolve_tiles(resolve_name: Callable[[str], str], pattern: str) -> dict[int, str]:
    """By their numbers. USD's own search ends at tile 1100."""

    def resolve(numbers):
        paths = {number: resolve_name(_tile_path(pattern, number)) for number in sorted(numbers)}
        return {number: path for number, path in paths.items() if path}

    tiles = resolve(range(FIRST_TILE, FIRST_TILE + 100))
    if not tiles or UDIM_MARK.search(os.path.dirname(pattern)):
        return resolve(range(FIRST_TILE, 10000))
    names = "/".join(_names_beside(next(iter(tiles.values()))))
    numbers = {int(digits) for digits in re.findall(r"(?=([0-9]{4}))", names)}
    numbers |= {FIRST_TILE + int(u) - 1 + 10 * (int(v) - 1) for u, v in re.findall(r"u([0-9]{1,2})_v([0-9]{1,3})", names)}
    return tiles | resolve(number for number in numbers if FIRST_TILE + 100 <= number < 10000)


def _names_beside(path):
    if not is_file(path):
        return []
    package, inner = Ar.SplitPackageRelativePathInner(path)
    return Sdf.ZipFile.Open(package).GetFileNames() if inner else os.listdir(os.path.dirname(path))
