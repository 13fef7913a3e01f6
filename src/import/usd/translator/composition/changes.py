"""The record of what a reading has asked of the world outside, by which Ferry notices later changes: the files that
it read, the places where it looked in vain, the tiles that it found, and the answers of a studio's resolver."""

import itertools
import os
import re

from pxr import Sdf

from composition.stamps import outer_file, require_unchanged, status_of
from findings import Findings
from stream import Stream
from studio.plugins import has_resolver, is_file

ASSET_IN_TEXT = re.compile(r"@([^@]*?)(?::SDF_FORMAT_ARGS:[^@]*)?@")
OF_AN_ASSET = "the asset "  # It starts a question that was put to a resolver.
UDIM_MARK = re.compile(r"<UDIM>|<udim>|%\(UDIM\)d|<UVTILE>|<uvtile>")
STRAY_BYTE = re.compile("[\udc80-\udcff]")  # Python puts these in a path that is not UTF-8, which no record can hold.

_record: list[tuple[str, dict[str, object]]] = []  # The kind and the fields of each of the stream's records.
_versions: set[str] = set()
_sought: set[str] = set()
_searchers: set[str] = set()
_answers: dict[str, set[str]] = {}
_unchecked: set[str] = set()
_folders_of_stages: set[str] = set()


def note_stage(root: Sdf.Layer) -> None:
    """USD searches the folder of a stage's root layer too."""
    _folders_of_stages.add(os.path.dirname(outer_file(root.realPath)))


def note_use(path: str, findings: Findings) -> None:
    """Of an image or a grid, before anything reads it. The next `check_read` covers it."""
    findings.files.add(path)
    _unchecked.add(path)
    _note_version(path)


def check_read(*paths: str) -> None:
    """Call it after reading the files. It fails if one has changed since the translator began."""
    require_unchanged([*paths, *sorted(_unchecked)])
    _unchecked.clear()
    for path in paths:
        _note_version(path)


def note_missing(name: str, user: str) -> None:
    """Notes each place where USD looks in vain for a file that the layer at the path `user` names.
    A file that appears in one of them would hide any that was found later on the search path."""
    for path in itertools.takewhile(lambda place: not os.access(place, os.R_OK), _places_of(name, user)):
        if path not in _sought:
            _sought.add(path)
            _record.append(("file", {"path": path}))


def note_resolution(identifier: str, resolved: str) -> None:
    """Notes the answer of a studio's resolver that was used."""
    if has_resolver() and resolved:
        note_answer(OF_AN_ASSET + identifier, resolved)


def note_answer(question: str, answer: str) -> None:
    """A later frame of a sequence must get the same one. If this reading has had another, it is not known which of the two
    a unit was read by, so Ferry keeps none of the reading's memos."""
    if answer not in (answers := _answers.setdefault(question, set())):
        _record.extend([("doubt", {})] if answers else [])
        _record.append(("file", {"path": answer, "asset": question}))
        answers.add(answer)


def note_searches(layers: list[Sdf.Layer]) -> None:
    """Notes where USD looked in vain for those of the layers that it found by a search, which keep their relative names."""
    names = {layer.identifier.partition(":SDF_FORMAT_ARGS:")[0] for layer in layers}
    if not (searched := sorted(itertools.filterfalse(os.path.isabs, names))):
        return
    for layer in layers:
        if layer.realPath not in _searchers:
            _searchers.add(layer.realPath)
            for name in layer.GetCompositionAssetDependencies():
                for meant in searched if Sdf.VariableExpression.IsExpression(name) else [name]:
                    note_missing(meant, layer.realPath)


def note_tiles(name: str, user: str) -> None:
    """Notes each place where the tiles of a UDIM set may appear."""
    for path in _places_of(name, user):
        if path not in _sought and (found := UDIM_MARK.search(path)):
            _sought.add(path)
            _record.append(("file", {"path": path[: found.start()], "ending": path[found.end() :].partition("/")[0]}))


def note_again(findings: Findings) -> None:
    """Notes the files of a reading that an earlier push made. The check of its memo has noted the answers."""
    for file in findings.files:
        _note_version(file)
    for search in findings.searches:
        note_missing(search.name, search.user)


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
            _note_version(path)


def report_files(stream: Stream) -> None:
    """Writes all of the record that the stream has not had yet."""
    for kind, fields in _record[stream.files_reported :]:
        if not STRAY_BYTE.search("".join(map(str, fields.values()))):
            stream.write(kind, **fields)
    stream.files_reported = len(_record)


def _places_of(name: str, user: str) -> list[str]:
    """Lists the places in the order of USD's search. A name that starts with neither a slash nor a dot is also
    looked for in the working folder, beside the stage, and on the search path."""
    name = outer_file(name).replace("\\", "/")
    folders = [os.path.dirname(outer_file(user))]
    if not name.startswith(("./", "../")):
        folders += ["", *_folders_of_stages, *os.environ.get("PXR_AR_DEFAULT_SEARCH_PATH", "").split(os.pathsep)]
    return [os.path.abspath(os.path.join(folder, name)) for folder in folders]


def _note_version(path: str) -> None:
    if path in _versions or not is_file(path):
        return
    _versions.add(path)
    fields: dict[str, object] = {"path": (file := outer_file(path))}
    if status := status_of(file):
        numbers = {"written": status.st_mtime_ns, "inode": status.st_ino, "changed": status.st_ctime_ns}
        fields |= {"size": status.st_size} | {name: number % 2**52 for name, number in numbers.items()}
    _record.append(("file", fields))
