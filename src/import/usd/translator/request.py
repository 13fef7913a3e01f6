"""What Ferry asks of the translator."""

import dataclasses
from collections.abc import Sequence


@dataclasses.dataclass(frozen=True)
class Request:
    file: str
    frame: float | None = None  # A time code. None stands for the stage's first.
    shutter: float | None = None  # In time codes from the frame on. The camera's own serves if it is as long.
    needs_vectors: bool = False  # The shot has the layer `motion`.
    forgoes_vectors: bool = False  # The shot may blur by itself, so nothing may drift.
    variants: list = ()  # Each is "SET=VARIANT" or "/PRIM{SET=VARIANT}".
    camera: str = ""  # A prim's path.
    passes: Sequence[str] = ()  # Each is the name or the path of a RenderPass, and gives a shot.
    settings: str = ""  # Likewise, of the RenderSettings for all the shots.
    layers: Sequence[str] = ()  # To bake, besides those of the render variables: see shot/baked_layers.py.
    has_earlier_questions: bool = False  # See composition/earlier_assets.py.
    memory: int = 1 << 30  # Above this many resident bytes, payloads that have been read are unloaded.
    threads: int = 1  # So many processes may share the walk.
    scratch: str = ""  # An empty folder, if Ferry keeps memos. Geometry is then spooled there.
    fetches: bool = False  # Ferry wants only the geometry whose digests the file "wanted" there lists.
    task: str = ""  # A file that has a shot. Ferry then wants that as a layer, and no translation.
    # Adds a record of the kind "unit" after each unit's records, with the unit's key and what it needed. It is off
    # because Ferry has no use for those. Turn it on to see what an edit reads again. See journal/stage-units.md.
    lists_units: bool = False
