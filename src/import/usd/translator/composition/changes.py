"""Files that change while a stage is read, and the list of them by which Ferry notices later changes.

USD opens a file by itself, in any of the translator's processes, and again when a payload is loaded again. So no
reading can be stamped beforehand. But if no file has changed since the translator began, all readings agree.
"""

import functools
import glob
import itertools
import os
import re
import stat
import time

from pxr import Ar, Sdf

from composition.overlays import COPIES
from findings import Findings
from stream import StageError, Stream
from studio.plugins import can_be_stamped, has_resolver, is_file

TICK = 10_000_000  # In nanoseconds. A file's times may be so far behind the clock.
COARSE_TICK = 2_000_000_000  # The same, where they are kept to whole seconds.
BEGAN = time.time_ns() - TICK
ASSET_IN_TEXT = re.compile(r"@([^@]*?)(?::SDF_FORMAT_ARGS:[^@]*)?@")
UDIM_MARK = re.compile(r"<UDIM>|<udim>|%\(UDIM\)d|<UVTILE>|<uvtile>")
STRAY_BYTE = re.compile("[\udc80-\udcff]")  # Python puts these in a path that is not UTF-8, which no record can hold.

_first_seen: dict[str, tuple[int, int]] = {}
_unreported: list[dict[str, object]] = []
_sought: set[str] = set()
_searchers: set[str] = set()
_resolutions: set[tuple[str, str]] = set()


def require_unchanged(*paths: str) -> None:
    """Call it after reading. It covers the packages that hold the files, and the links and folders on the way to them."""
    files = [Ar.SplitPackageRelativePathOuter(path)[0] for path in filter(is_file, paths)]
    steps = {(file, True): file for file in files} | {(step, False): file for file in files for step in _steps_to(file)}
    for (step, follows), file in steps.items():
        if _has_changed(step, follows):
            raise StageError(f"{file}: changed while it was being read")


def note_missing(name: str, user: str) -> None:
    """Notes each place where USD looks in vain for a file that the layer at the path `user` names.
    A file that appears in one of them would hide any that was found later on the search path."""
    for path in itertools.takewhile(lambda place: not os.access(place, os.R_OK), _places_of(name, user)):
        if path not in _sought:
            _sought.add(path)
            _unreported.append({"path": path})


def note_resolution(identifier: str, resolved: str) -> None:
    """Notes the answer of a studio's resolver that was used. A later frame of a sequence must get the same one."""
    if has_resolver() and resolved and (identifier, resolved) not in _resolutions:
        _resolutions.add((identifier, resolved))
        _unreported.append({"path": resolved, "asset": identifier})


def note_searches(layers: list[Sdf.Layer]) -> None:
    """Notes where USD looked in vain for those of the layers that it found by a search, which keep their relative names."""
    names = {layer.identifier.partition(":SDF_FORMAT_ARGS:")[0] for layer in layers}
    if all(map(os.path.isabs, names)):
        return
    for layer in layers:
        if layer.realPath not in _searchers:
            _searchers.add(layer.realPath)
            for name in layer.GetCompositionAssetDependencies():
                note_missing(name, layer.realPath)


def note_tiles(name: str, user: str) -> None:
    """Notes each place where the tiles of a UDIM set may appear."""
    for path in _places_of(name, user):
        if path not in _sought and (found := UDIM_MARK.search(path)):
            _sought.add(path)
            _unreported.append({"path": path[: found.start()], "ending": path[found.end() :].partition("/")[0]})


def is_searched_for(name: str) -> bool:
    """Whether the file that a name means may change though no layer does."""
    return bool(name) and (has_resolver() or not name.startswith(("./", "../", "/")))


@functools.cache
def tiles_for(name: str, user: str) -> list[str]:
    """Lists all that may be tiles of a UDIM set."""
    return [path for place in _places_of(name, user) for path in sorted(glob.glob("*".join(map(glob.escape, UDIM_MARK.split(place)))))]


@functools.cache
def stamp_of(path: str) -> tuple[int, int, int, int] | None:
    """It is equal only for equal content, and starts with the size. A file that is so new that a further write might
    leave its times as they are has a stamp that never comes again. A missing file has none."""
    if not can_be_stamped(path := COPIES.get(path, path)):
        return 0, 0, 0, -BEGAN
    try:
        # NFS may answer `stat` from its cache for a minute after an edit, but asks its server at `open`.
        file = os.open(Ar.SplitPackageRelativePathOuter(path)[0], os.O_RDONLY | os.O_NONBLOCK)
    except OSError:
        return None
    status = os.fstat(file)
    os.close(file)
    settled = status.st_ctime_ns + (0 if status.st_ctime_ns % 10**9 else COARSE_TICK)
    is_new = settled >= BEGAN and status.st_ctime_ns <= time.time_ns() + COARSE_TICK
    return status.st_size, status.st_mtime_ns, status.st_ino, -BEGAN if is_new else status.st_ctime_ns


def note_again(findings: Findings) -> None:
    """Notes the files of a reading that an earlier push made."""
    for file in findings.files - _sought:
        _sought.add(file)
        stamp, path = stamp_of(file), Ar.SplitPackageRelativePathOuter(file)[0]
        _unreported.append(_version(path, *stamp) if stamp else {"path": path})
    for search in findings.searches:
        note_missing(*search)
    for search in findings.tile_sets:
        note_tiles(*search)


def note_complaint(text: str) -> None:
    """Notes the missing file of one of USD's messages, which name that file first, and then the layer that names it."""
    if names := ASSET_IN_TEXT.findall(text):
        note_missing(names[0], names[1] if len(names) > 1 else "")


def note_failure(text: str) -> None:
    """Notes the files in which the fault of a stage may be mended: its open layers, and the one that the error names."""
    paths = [layer.realPath for layer in Sdf.Layer.GetLoadedLayers() if not layer.anonymous]
    if names := ASSET_IN_TEXT.findall(text):
        paths += _places_of(names[0], names[1] if len(names) > 1 else "")
    for path in filter(os.path.isfile, paths):
        if os.access(path, os.R_OK):
            _note_version(path, os.stat(path))


def report_files(stream: Stream) -> None:
    """Writes a record for each file that has been checked or noted since the last call."""
    for file in _unreported:
        if not STRAY_BYTE.search(f"{file['path']}{file.get('ending')}{file.get('asset')}"):
            stream.write("file", **file)
    _unreported.clear()


def _places_of(name: str, user: str) -> list[str]:
    """Lists the places in the order of USD's search. A name that starts with neither a slash nor a dot is also
    looked for in the working folder, and on the search path."""
    name = Ar.SplitPackageRelativePathOuter(name)[0].replace("\\", "/")
    folders = [os.path.dirname(Ar.SplitPackageRelativePathOuter(user)[0])]
    if not name.startswith(("./", "../")):
        folders += ["", *os.environ.get("PXR_AR_DEFAULT_SEARCH_PATH", "").split(os.pathsep)]
    return [os.path.abspath(os.path.join(folder, name)) for folder in folders]


def _version(path: str, size: int, written: int, inode: int, changed: int) -> dict[str, object]:
    return {"path": path, "size": size, "written": written % 2**52, "inode": inode % 2**52, "changed": changed % 2**52}


def _note_version(path: str, status: os.stat_result) -> None:
    _unreported.append(_version(path, status.st_size, status.st_mtime_ns, status.st_ino, status.st_ctime_ns))


def _has_changed(path: str, follows: bool) -> bool:
    try:
        status = os.stat(path, follow_symlinks=follows)
    except OSError:
        return True
    is_folder = stat.S_ISDIR(status.st_mode)
    key, stamp = f"{follows} {path}", (status.st_ino, 0 if is_folder else status.st_ctime_ns)
    may_be_new = key not in _first_seen and (not is_folder or _may_have_been_renamed(path, status))
    # A time in the future is that of a file server whose clock is ahead, and tells nothing.
    if may_be_new and BEGAN <= status.st_ctime_ns <= time.time_ns():
        return True
    if follows and key not in _first_seen:
        _note_version(path, status)
    return _first_seen.setdefault(key, stamp) != stamp


def _may_have_been_renamed(folder: str, status: os.stat_result) -> bool:
    """That sets only one of its times, and writes to the folder above."""
    return status.st_ctime_ns != status.st_mtime_ns and os.stat(os.path.dirname(folder)).st_mtime_ns >= status.st_ctime_ns - TICK


@functools.cache
def _steps_to(path: str) -> tuple[str, ...]:
    folder = os.path.dirname(path)
    return (*_steps_to(folder), path) if folder != path else ()
