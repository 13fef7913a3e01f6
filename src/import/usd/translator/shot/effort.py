"""Reads other renderers' ray depths, samples, clamp and seed from the render settings into the shot.

Ferry has one limit for all the surfaces on a path, and one count of paths for a pixel. So each number is mapped to the least that gives all the light
and all the rays that the stage asks for. Settings may speak to several renderers, and the most generous of those then wins. docs/usd.md has the table.
"""

import dataclasses
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from pxr import Usd

from context import Context
from controls.idle import PATH_TRACERS

# The limits are those of ../../../../shading/shot/shot.h.
MOST = {"spp": 65536, "bounces": 255, "hair_bounces": 1024, "volume_bounces": 4096}
OWN_KEYS = (*MOST, "clamp", "seed")  # Settings may give these as `ferry:spp` and so on, which overrules other renderers' numbers.
UNCLAMPED = 1e10  # Renderers turn a clamp off with zero, or with a huge number.


@dataclasses.dataclass(frozen=True)
class Controls:
    """One renderer's numbers, each of which is None unless the stage states it."""

    context: Context
    places: list[tuple[Usd.Prim, str]]  # Prims and prefixes. The first that has a value overrules the others.

    def get(self, name: str) -> Any:
        values = [self.context.get(prim, prefix + name) for prim, prefix in self.places]
        return next((value for value in values if value is not None), None)

    def number(self, name: str) -> float | None:
        value = self.get(name)
        if value is None or (isinstance(value, int | float) and not math.isnan(value)):
            return value if value is None else min(value, UNCLAMPED)
        prim, prefix = next((prim, prefix) for prim, prefix in self.places if self.context.get(prim, prefix + name) is not None)
        self.context.unsupported(prim, "outputs", f"its {prefix}{name} is not a number, and is ignored", prefix + name)
        return None

    def count(self, name: str) -> int | None:
        """A fraction is rounded up. A number below zero leaves the choice to the renderer."""
        value = self.number(name)
        return None if value is None or value < 0 else math.ceil(value)

    def scatterings(self, depth: str) -> int | None:
        """Other renderers' depths count indirect bounces, where Ferry also counts the one that gives direct light."""
        value = self.count(depth)
        return None if value is None else value + 1

    def bounces(self, total: str, lobes: Mapping[str, int]) -> int | None:
        """`lobes` has the default depth of each kind of ray. A path may use them all, one after another."""
        depths = {name: self.count(name) for name in lobes}
        stated = {name: depth for name, depth in depths.items() if depth is not None}
        in_all = sum(({**lobes} | stated).values()) + 1
        limit = self.scatterings(total) if total else None
        if limit is None:
            return in_all if stated else None
        return min(limit, in_all) if lobes and len(stated) == len(lobes) else limit

    def most_of(self, *names: str) -> int:
        return max(1, *(self.count(name) or 0 for name in names))

    def clamp(self, *names: str) -> float | None:
        values = [value if value > 0 else UNCLAMPED for name in names if (value := self.number(name)) is not None]
        return min(values, default=None)


Keys = dict[str, float | None]
Prims = Sequence[Usd.Prim]  # A product, if there is one, and then the settings that it overrules.


def _places(prims: Prims, *prefixes: str) -> list[tuple[Usd.Prim, str]]:
    return [(prim, prefix) for prim in prims for prefix in prefixes]


def _arnold(context: Context, prims: Prims) -> Keys:
    own = Controls(context, _places(prims, "arnold:global:", "arnold:", "primvars:arnold:"))
    side, most = own.number("AA_samples"), own.count("AA_samples_max")
    if own.get("enable_adaptive_sampling") and most is not None:
        side = max(side or 0, most)
    splits = own.most_of(*(f"GI_{lobe}_samples" for lobe in ("diffuse", "specular", "transmission", "sss", "volume")))
    return {
        "spp": None if side is None else (max(1, math.ceil(side)) * splits) ** 2,
        "bounces": own.bounces("GI_total_depth", {"GI_diffuse_depth": 1, "GI_specular_depth": 1, "GI_transmission_depth": 8}),
        "volume_bounces": own.scatterings("GI_volume_depth"),
        "clamp": own.clamp("indirect_sample_clamp", "AA_sample_clamp"),
        "seed": own.number("AA_seed"),
    }


def _karma(context: Context, prims: Prims) -> Keys:
    own = Controls(context, _places(prims, "karma:global:", "karma:object:"))
    traced, distributed = own.count("pathtracedsamples"), own.count("samplesperpixel")
    distributed = distributed and distributed * own.most_of("varianceaa_maxsamples")
    mode = "Path Traced" if str(own.get("engine")).lower() == "xpu" else own.get("convergence_mode")
    if mode is None:
        samples = max(traced or 0, distributed or 0)
    else:
        samples = (traced if mode in ("Path Traced", 0) else distributed) or 0
    shared, indirect = own.clamp("colorlimit"), own.clamp("colorlimitindirect")
    return {
        "spp": samples or None,
        "bounces": own.bounces("", {"diffuselimit": 1, "reflectlimit": 4, "refractlimit": 4, "ssslimit": 0}),
        "volume_bounces": own.scatterings("volumelimit"),
        "clamp": indirect if shared is None or own.get("colorlimitindlinked") == 0 else shared,
        "seed": own.number("randomseed"),
    }


def _integrator_of(context: Context, prims: Prims) -> tuple[str, list[tuple[Usd.Prim, str]]]:
    """Returns the name of RenderMan's integrator, and where its parameters are. It may be a prim of its own."""
    prim = prims[-1]
    link, output = prim.GetRelationship("ri:integrator"), prim.GetAttribute("outputs:ri:integrator")
    for path in (*(link.GetForwardedTargets() if link else ()), *(output.GetConnections() if output else ())):
        if target := context.stage.find(path.GetPrimPath(), needed_by=prim.GetPath()):
            return context.get(target, "info:id") or target.GetTypeName(), [(target, "inputs:ri:"), (target, "inputs:")]
    name = str(Controls(context, _places(prims, "ri:integrator:")).get("name") or PATH_TRACERS[0])
    return name, _places(prims, f"ri:integrator:{name}:", "ri:integrator:")


def _renderman(context: Context, prims: Prims) -> Keys:
    name, places = _integrator_of(context, prims)
    own = Controls(context, [*places, *_places(prims, "ri:", "ri:attributes:", "primvars:ri:attributes:")])
    keys: Keys = {"spp": max(own.count("hider:minsamples") or 0, own.count("hider:maxsamples") or 0) or None}
    if name.startswith("PxrDirectLighting"):
        return keys | dict.fromkeys(("bounces", "hair_bounces", "volume_bounces"), 1)
    if not name.startswith(PATH_TRACERS):
        context.unsupported(prims[-1], "outputs", f"its ri:integrator is {name}, and Ferry only traces paths", "ri:integrator")
    bounces = own.bounces("maxIndirectBounces", {"trace:maxdiffusedepth": 1, "trace:maxspeculardepth": 4})
    length = own.count("maxPathLength")
    clamp, is_deep = own.clamp("clampLuminance"), (own.count("clampDepth") or 0) > 2
    return keys | {"bounces": length if own.get("maxIndirectBounces") is None and length else bounces, "clamp": None if is_deep else clamp}


def _moonray(context: Context, prims: Prims) -> Keys:
    own = Controls(context, _places(prims, *(f"{namespace}sceneVariable{mark}" for namespace in ("moonray:", "") for mark in ":_")))
    side, most = own.count("pixel_samples"), own.count("max_adaptive_samples")
    samples = most if most and own.get("sampling_mode") in ("adaptive", 2) else side and side**2
    clamp, is_deep = own.clamp("sample_clamping_value"), (own.count("sample_clamping_depth") or 0) > 1
    splits = own.most_of("bsdf_samples") ** 2
    return {
        "spp": samples * splits if samples else None,
        "bounces": own.bounces("max_depth", {"max_diffuse_depth": 2, "max_glossy_depth": 5, "max_mirror_depth": 5}),
        "hair_bounces": own.scatterings("max_hair_depth"),
        "volume_bounces": own.scatterings("max_volume_depth"),
        "clamp": None if is_deep else clamp,
    }


def _cycles(context: Context, prims: Prims) -> Keys:
    own = Controls(context, _places(prims, "cycles:integrator:", "cycles:"))
    return {
        "spp": own.count("samples") or own.count("aa_samples") or None,
        "bounces": own.bounces("max_bounce", {f"max_{lobe}_bounce": 7 for lobe in ("diffuse", "glossy", "transmission")}),
        "volume_bounces": own.scatterings("max_volume_bounce"),
        "clamp": own.clamp("sample_clamp_indirect"),
        "seed": own.number("seed"),
    }


RENDERERS: tuple[Callable[[Context, Prims], Keys], ...] = (_arnold, _karma, _renderman, _moonray, _cycles)


def effort_keys(context: Context, settings: Usd.Prim, products: Prims) -> dict[str, float]:
    """Returns the keys of the shot that the settings and their products state. The products share one image, so the most generous wins."""
    stated: dict[str, list[float]] = {}
    for read, prims in itertools.product(RENDERERS, [(product, settings) for product in products] or [(settings,)]):
        for key, value in read(context, prims).items():
            if value is not None:
                stated.setdefault(key, []).append(value)
    keys: dict[str, float] = {key: min(int(max(stated[key])), most) for key, most in MOST.items() if key in stated}
    if (clamp := max(stated.get("clamp", [UNCLAMPED]))) < UNCLAMPED:
        keys["clamp"] = clamp
    if "seed" in stated:
        keys["seed"] = int(max(-UNCLAMPED, next(filter(None, stated["seed"]), 0))) % 2**32
    return keys | {key: value for key in OWN_KEYS if (value := context.get(settings, f"ferry:{key}")) is not None}
