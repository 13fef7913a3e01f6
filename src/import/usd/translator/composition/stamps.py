"""The version of each file that a reading uses. A memo's key and the check for changes go by the same look at the file.

USD opens a file by itself, in any of the translator's processes, and again when a payload is loaded again. So no
reading can be stamped beforehand. But if neither a file nor the way to it has changed since the translator began, all
readings and all looks agree. The way is the one that the kernel takes: each folder and link, and those behind each link.
"""

import functools
import os
import pathlib
import re
import stat
import time
from collections.abc import Iterable
from typing import NamedTuple

from pxr import Ar

from composition.overlays import COPIES
from stream import StageError
from studio.plugins import can_be_stamped, is_file

TICK = 10_000_000  # In nanoseconds. A file's times may be so far behind the clock.
COARSE_TICK = 2_000_000_000  # The same, where they are kept to whole seconds.
SKEW = 60_000_000_000  # The same, where a file server's clock sets them.
SERVED = re.compile(r"^\S+ \S+ (\d+):(\d+) .* - (?:nfs|cifs|smb|ceph|lustre|gpfs|beegfs)", re.MULTILINE)  # In the table of mounts.
BEGAN = time.time_ns() - TICK

_watched_folders: set[str] = set()


class Sight(NamedTuple):
    """The first look at a file, a link or a folder."""

    status: os.stat_result | None
    is_new: bool = False  # It has been saved, or put in its place, since the translator began.
    is_in_doubt: bool = False  # Its times do not rule that out.
    target: str = ""  # Of a link.


def watch_way_to(path: str) -> None:
    """Call it before the file is opened. The folders on the way are then known by their inodes, and not by their times."""
    if os.path.exists(path):
        _watched_folders.update(_way_to(path)[1])


@functools.cache
def stamp_of(path: str) -> tuple[int, int, int, int] | None:
    """It is equal only for equal content, and starts with the size. A file whose version is in any doubt has a stamp that
    never comes again. A missing file has none."""
    if not can_be_stamped(path := COPIES.get(path, path)):
        return 0, 0, 0, -BEGAN
    sight = _sight_of_file(file := outer_file(path))
    if not (status := sight.status):
        return None
    ways = (_sight_of_step(step) for step in _way_to(file)[1] if step not in _watched_folders)
    is_in_doubt = sight.is_in_doubt or any(step.is_in_doubt for step in ways)
    return status.st_size, status.st_mtime_ns, status.st_ino, -BEGAN if is_in_doubt else status.st_ctime_ns


def status_of(file: str) -> os.stat_result | None:
    """As it was at the first look."""
    return _sight_of_file(file).status


def outer_file(path: str) -> str:
    """That of the package, for a path within one."""
    return str(Ar.SplitPackageRelativePathOuter(path)[0])


def require_unchanged(paths: Iterable[str]) -> None:
    """Call it after reading."""
    checked: set[str] = set()
    for file in map(outer_file, filter(is_file, paths)):
        if _has_changed(_sight_of_file(file), file, follows=True):
            raise _changed(file)
        for step in _way_to(file)[1]:
            if step not in checked and _has_changed(_sight_of_step(step), step, follows=False):
                raise _changed(file)
            checked.add(step)


def _changed(file: str) -> StageError:
    return StageError(f"{file}: changed while it was being read")


def _has_changed(first: Sight, path: str, follows: bool) -> bool:
    try:
        status = os.stat(path, follow_symlinks=follows)
    except OSError:
        return True
    if first.is_new or not first.status or status.st_ino != first.status.st_ino:
        return True
    return not stat.S_ISDIR(status.st_mode) and status.st_ctime_ns != first.status.st_ctime_ns


@functools.cache
def _sight_of_file(file: str) -> Sight:
    try:
        # NFS may answer `stat` from its cache for a minute after an edit, but asks its server at `open`.
        descriptor = os.open(file, os.O_RDONLY | os.O_NONBLOCK)
    except OSError:
        return _sight_by_name(file)
    status = os.fstat(descriptor)
    os.close(descriptor)
    return Sight(status, _is_since_the_start(status), _may_be_since_the_start(status))


def _sight_by_name(file: str) -> Sight:
    """Of one that cannot be opened now. Whatever reads it says why."""
    try:
        return Sight(os.stat(file), is_in_doubt=True)
    except OSError:
        return Sight(None)


@functools.cache
def _sight_of_step(step: str) -> Sight:
    try:
        status = os.lstat(step)
        if not stat.S_ISDIR(status.st_mode):
            target = os.readlink(step) if stat.S_ISLNK(status.st_mode) else ""
            return Sight(status, _is_since_the_start(status), _may_be_since_the_start(status), target)
        above = os.stat(os.path.dirname(step))
    except OSError:
        return Sight(None, is_in_doubt=True)
    # To rename a folder sets only one of its times, and writes to the folder above. A later write in it sets both.
    looks_renamed = status.st_ctime_ns != status.st_mtime_ns and above.st_mtime_ns >= status.st_ctime_ns - TICK
    is_in_doubt = _may_be_since_the_start(status) and _may_be_since_the_start(above)
    return Sight(status, looks_renamed and _is_since_the_start(status), is_in_doubt)


@functools.cache
def _way_to(path: str) -> tuple[str, tuple[str, ...]]:
    """Returns the path without links, and all that is passed on the way there."""
    folder, name = os.path.split(path)
    if folder == path:
        return path or os.getcwd(), ()
    real, steps = _way_to(folder)
    if name in ("", ".", ".."):
        return os.path.dirname(real) if name == ".." else real, steps
    if not (target := _sight_of_step(step := os.path.join(real, name)).target):
        return step, (*steps, step)
    real, behind = _way_to(os.path.join(real, target))
    return real, (*steps, step, *behind)


def _is_since_the_start(status: os.stat_result) -> bool:
    """A time in the future is that of a file server whose clock is ahead, and proves nothing."""
    return BEGAN <= status.st_ctime_ns <= time.time_ns()


def _may_be_since_the_start(status: os.stat_result) -> bool:
    slack = SKEW if _is_served(status.st_dev) else 0 if status.st_ctime_ns % 10**9 else COARSE_TICK
    return status.st_ctime_ns + slack >= BEGAN


@functools.cache
def _is_served(device: int) -> bool:
    mounts = pathlib.Path("/proc/self/mountinfo").read_text(errors="replace")
    return (str(os.major(device)), str(os.minor(device))) in SERVED.findall(mounts)
