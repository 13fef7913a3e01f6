"""The real roles in simulated time. One build always gives the same counts."""

import collections
import json
import pathlib
from collections.abc import Callable
from typing import Any

from trial import Counts, Trial, run

Frame = dict[str, Any]
# Faster than the simulator's own, which would be the limit of most frames and hide the roles' faults.
NETWORK = ("--packet-cost", 10, "--kilobyte-cost", 2.2)


def flow(frame: Frame) -> Counts:
    """What a model of the tracing can show: how well the roles keep the workers busy."""
    paths = frame["paths"]
    return {
        "seconds": frame["seconds"],
        "idle_percent": 100 * frame["idle_share"],
        "messages_a_1000_paths": 1000 * frame["messages"] / paths,
        "bytes_a_path": (frame["ray_bytes"] + frame["result_bytes"]) / paths,
        "bytes_a_packet": frame["network_bytes"] / frame["packets"],
    }


def work(frame: Frame) -> Counts:
    """What only real rays can show. A step takes one ray past one node or one leaf of triangles."""
    paths = frame["paths"]
    return {
        "steps_a_ray": frame["cast_steps"] / frame["rays"],
        "hops_a_path": frame["hops"] / paths,
        "bytes_a_hop": frame["ray_bytes"] / frame["hops"],
        "result_bytes_a_path": frame["result_bytes"] / paths,
    }


def reuse(frame: Frame) -> Counts:
    """What is left to do under new lights. A new view has nothing to count."""
    if frame["view"] != "relit":
        return {}
    return {
        "cast_percent": 100 - 100 * frame["reused_rays"] / frame["rays"],
        "steps_a_ray": frame["cast_steps"] / frame["rays"],
    }


def warmth(frame: Frame) -> Counts:
    """What the pause after a draft has left to do."""
    if "/" in frame["view"]:
        return {}
    return {
        "seconds": frame["seconds"],
        "preview_seconds": frame["preview_seconds"],
        "hops_a_path": frame["hops"] / frame["paths"],
    }


def simulation(options: str, seeds: int, count: Callable[[Frame], Counts], **views: str) -> Trial:
    """`views` gives each frame, in order, a name for its guards.

    Any change to a role acts like a new seed, so counts that vary much are the mean of several.
    """

    def trial(build: pathlib.Path, folder: pathlib.Path) -> Counts:
        command = [build / "ferry_load_simulator", "--json", *options.split(), *views.values()]
        means: Counts = collections.defaultdict(float)
        for seed in range(1, seeds + 1):
            frames = json.loads(run(*command, *NETWORK, "--seed", seed, folder=folder))
            if any(frame["failure"] for frame in frames):
                return {}
            for name, frame in zip(views, frames, strict=True):
                for what, value in count(frame).items():
                    means[f"{name}.{what}"] += value / seeds
        return means

    return trial


# Textures double a model's cost, so only one has them.
TRIALS = {
    "wide": simulation(
        "--workers 48 --width 1280 --height 720 --no-textures", 1, flow, cold="waterfront", warm="waterfront"
    ),
    "indoors": simulation("--workers 16 --width 480 --height 270 --spp 32 --no-textures", 4, flow, market="market"),
    "ahead": simulation(
        "--workers 16 --width 480 --height 270 --spp 32 --no-textures --replicas 30 --pause 20",
        2,
        warmth,
        draft="market/4",
        market="market",
    ),
    "tight": simulation("--workers 24 --memory 96MB --width 960 --height 540", 1, flow, cold="waterfront"),
    "traced": simulation(
        "--harbor 40MB --workers 16 --replicas 0 --width 256 --height 144 --spp 4",
        3,
        work,
        waterfront="waterfront",
        market="market",
    ),
    "lights": simulation(
        "--harbor 40MB --workers 8 --replicas 100 --width 256 --height 144 --spp 12",
        16,
        reuse,
        cold="waterfront",
        warm="waterfront",
        moved="relit",
    ),
}
