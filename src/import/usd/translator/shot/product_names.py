"""The file that a render product names."""

import re

from pxr import Usd

from context import Context


def name_of_product(context: Context, product: Usd.Prim) -> str:
    """Houdini writes a name for each frame. If a frame is asked for, those become one name, with #### for the number."""
    attribute = product.GetAttribute("productName")
    if not attribute:
        return ""
    samples = {time: str(attribute.Get(time) or "") for time in attribute.GetTimeSamples()}
    if context.request.frame is None or len(set(samples.values())) < 2:
        return str(attribute.Get(context.time) or "")
    first = next(iter(samples.values()))
    for digits in reversed(list(re.finditer(r"\d+", first))):
        head, tail, width = first[: digits.start()], first[digits.end() :], len(digits[0])
        if all(time == int(time) and name == f"{head}{int(time):0{width}d}{tail}" for time, name in samples.items()):
            return f"{head}{'#' * width if width > 1 else '%d'}{tail}"
    return ""
