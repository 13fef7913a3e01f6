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


def depths_among(controls: Controls) -> Iterator[str]:
    """Gives each depth as a subject, such as "bounces=17". A depth counts indirect bounces, so the shot's limit is one more."""
    for name in KEYS.keys() & controls.keys():
        for depth in controls[name].values:
            if isinstance(depth, int | float) and depth >= 0:
                yield f"{KEYS[name]}={math.ceil(min(depth + 1, MOST[KEYS[name]]))}"


def deepened(keys: dict[str, Any], subjects: Collection[str]) -> dict[str, Any]:
    raised = dict(keys)
    for key, _, depth in (subject.partition("=") for subject in subjects):
        if depth and key in raised:
            raised[key] = max(raised[key], int(depth))
    return raised
