"""The names that earlier frames of a sequence resolved. If each frame has assets of its own, only those show a publish."""

import os

from pxr import Ar

from composition.changes import OF_AN_ASSET, note_resolution
from studio.plugins import has_resolver

EARLIER_QUESTIONS = 4  # A descriptor. Each question of the earlier readings ends with a zero byte.


def resolve_earlier_assets() -> None:
    """Call it after the reading. Ferry compares the answers."""
    if not has_resolver():
        return
    with open(EARLIER_QUESTIONS, "rb", closefd=False) as file:
        questions = map(os.fsdecode, file.read().split(b"\0"))
    for name in (question.removeprefix(OF_AN_ASSET) for question in questions if question.startswith(OF_AN_ASSET)):
        note_resolution(name, str(Ar.GetResolver().Resolve(name).GetPathString()))
