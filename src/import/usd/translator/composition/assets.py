"""Where the bytes of an image are, for Ferry to read by itself."""

from pxr import Ar, Sdf, UsdShade


def locate(context, path):
    """A file, or a range of one: a .usdz stores what it holds without compression."""
    found = {"name": context.stage.relative_name(path), "path": path}
    package, inner = Ar.SplitPackageRelativePathInner(path)
    if inner:
        outer = locate(context, package)
        entry = Sdf.ZipFile.Open(package).GetFileInfo(inner)
        found |= {
            "path": outer["path"],
            "offset": outer.get("offset", 0) + entry.dataOffset,
            "size": entry.size,
        }
    return found


def locate_image(context, attribute):
    """The file or the UDIM set that an attribute names. It is None if there is none, with a warning if
    there should be one."""
    asset = context.value(attribute)
    if not isinstance(asset, Sdf.AssetPath) or not asset.path:
        return None
    if UsdShade.UdimUtils.IsUdimIdentifier(asset.path):
        layer = attribute.GetPropertyStack(context.time)[0].layer
        tiles = [
            {"number": int(number), **locate(context, path)}
            for path, number in UsdShade.UdimUtils.ResolveUdimTilePaths(asset.path, layer)
        ]
        if tiles:
            return {
                "name": context.stage.relative_name(UsdShade.UdimUtils.ResolveUdimPath(asset.path, layer)),
                "tiles": tiles,
            }
    elif asset.resolvedPath:
        return locate(context, asset.resolvedPath)
    context.warn(attribute.GetPrim(), f"{asset.path} is missing, so a default takes its place")
    return None
