"""Raises the ray depths that the render settings state to those that single shapes ask for, since Ferry has one limit for all shapes."""

import math
from collections.abc import Collection, Iterator
from typing import Any

from controls.unread import Controls
from shot.effort import MOST

KEYS = {
    **{f"karma:object:{lobe}limit": "bounces" for lobe in ("diffuse", "reflect", "refract", "sss")},
    **{f"ri:attributes:trace:max{lobe}depth": "bounces" for lobe in ("diffuse", "specular")},
    "karma:object:volumelimit": "volume_bounces",
}


def depths_among(controls: Controls) -> Iterator[tuple[str, int]]:
    """Gives each with the shot's key. A depth counts indirect bounces, so the shot's limit is one more."""
    for name in KEYS.keys() & controls.keys():
        for depth in controls[name].values:
            if isinstance(depth, int | float) and depth >= 0:
                yield KEYS[name], math.ceil(min(depth + 1, MOST[KEYS[name]]))


def deepened(keys: dict[str, Any], depths: Collection[tuple[str, int]]) -> dict[str, Any]:
    return {key: max([value, *(depth for its, depth in depths if its == key)]) for key, value in keys.items()}
