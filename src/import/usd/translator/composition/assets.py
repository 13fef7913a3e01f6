"""Where the bytes of an image are, for Ferry to read by itself."""

import contextlib
import os
import re

from pxr import Ar, Sdf

UDIM_MARK = re.compile(r"<UDIM>|<udim>|%\(UDIM\)d")
FIRST_TILE = 1001
FLOAT_FORMATS = (b"v/1", b"PF", b"Pf", b"II", b"MM", b"#?")  # How EXR, PFM, TIFF and HDR files start.


def locate(path):
    """A file, or a range of one: a .usdz stores what it holds without compression."""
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
    if not isinstance(asset, Sdf.AssetPath) or not asset.path:
        return None
    stage, layer = context.stage, _layer_with_value(attribute, context.time)
    if Ar.IsPackageRelativePath(asset.path):
        package, _ = Ar.SplitPackageRelativePathOuter(asset.path)
        if found := _resolve(layer, package):
            stage.packages.require_whole(found)
    # The layer that stands for a MaterialX file has no folder, so its paths have been made absolute.
    label = os.path.basename(asset.path) if layer.anonymous else asset.path
    if layer != stage.usd.GetRootLayer():  # Assets often have files of the same name.
        label = f"{layer.defaultPrim} {label}".strip()
    if UDIM_MARK.search(asset.path):
        if paths := _find_tiles(layer, asset.path):
            name = stage.file_names.of(tuple(paths.values()), label)
            tiles = [{"number": tile, "name": f"{name} {tile}", **locate(paths[tile])} for tile in paths]
            return {"name": name, "tiles": tiles}
    elif asset.resolvedPath:
        return {"name": stage.file_names.of(asset.resolvedPath, label), **locate(asset.resolvedPath)}
    context.unsupported(attribute.GetPrim(), "missing-files", f"{asset.path} is missing, so a default takes its place")
    return None


def holds_only_floats(file):
    return may_hold_floats(file, tuple(start for start in FLOAT_FORMATS if start not in (b"II", b"MM")))


def may_hold_floats(file, formats=FLOAT_FORMATS):
    """Of what `locate_image` has found. Ferry reports a file that cannot be read."""
    for part in file.get("tiles", [file]):
        with contextlib.suppress(OSError), open(part["path"], "rb") as stream:
            stream.seek(part.get("offset", 0))
            if stream.read(3).startswith(formats):
                return True
    return False


def _layer_with_value(attribute, time):
    """A relative path starts from there. Stronger layers may give the attribute only metadata."""
    specs = attribute.GetPropertyStack(time)
    return next((s for s in specs if s.HasDefaultValue() or s.HasInfo("timeSamples")), specs[0]).layer


def _resolve(layer, path):
    return Ar.GetResolver().Resolve(Sdf.ComputeAssetPathRelativeToLayer(layer, path)).GetPathString()


def _find_tiles(layer, pattern):
    """By their numbers. USD's own search ends at tile 1100."""

    def resolve(numbers):
        paths = {number: _resolve(layer, UDIM_MARK.sub(str(number), pattern)) for number in sorted(numbers)}
        return {number: path for number, path in paths.items() if path}

    tiles = resolve(range(FIRST_TILE, FIRST_TILE + 100))
    if not tiles or UDIM_MARK.search(os.path.dirname(pattern)):
        return resolve(range(FIRST_TILE, 10000))
    names = "/".join(_names_beside(next(iter(tiles.values()))))
    numbers = {int(digits) for digits in re.findall(r"(?=([0-9]{4}))", names)}
    return tiles | resolve(number for number in numbers if number >= FIRST_TILE + 100)


def _names_beside(path):
    package, inner = Ar.SplitPackageRelativePathInner(path)
    return Sdf.ZipFile.Open(package).GetFileNames() if inner else os.listdir(os.path.dirname(path))
