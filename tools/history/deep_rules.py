"""The promises of the deep file that a command writes beside an image. README.md says what the rule demands."""

from collections.abc import Iterator
from typing import Any

Call = dict[str, Any]


def deep_images_are_exact(history: Any, references: Any) -> Iterator[tuple[Call, str]]:
    """A client that is killed between its two files leaves only the deep one, which must then be whole."""
    for call in history.calls:
        if "error" in call.get("deep", {}):
            yield call, f"the deep file is not a whole image: {call['deep']['error']}"
    for call in history.images():
        if "gateway" not in call and "error" not in call.get("deep", {}):
            for fault in faults_of_deep_image(call, history.order(call), references):
                yield call, fault


def faults_of_deep_image(call: Call, order: Call, references: Any) -> Iterator[str]:
    deep, final = call.get("deep"), references.deep(order)
    if not (deep and final):
        if deep or final:
            yield "it has a deep file that its shot does not ask for" if deep else "it has no deep file"
        return
    if deep["window"] != final["window"]:
        yield f"the deep file has the window {deep['window']}"
        return
    names = {*deep["attributes"], *final["attributes"]} - ({"ferry:samples"} if call["verb"] == "preview" else set())
    if wrong := sorted(name for name in names if deep["attributes"].get(name) != final["attributes"].get(name)):
        yield f"the deep file's attributes {wrong} are not the reference's"
    for tile, ((count, _), digest) in enumerate(zip(call["image"]["tiles"], deep["tiles"])):
        if digest != (references.deep(order | {"spp": count})["tiles"][tile] if count else ""):
            yield f"deep tile {tile} is not the reference's at the {count} samples of the flat one"
