"""How much sooner a light cache gives a clean frame, raw and denoised. It exits 1 if a case misses its aim.

It traces scattered patches of a frame, and charges the CPU time of the whole frame, with the training and the
denoiser, in the slowest of three seeds. A frame is clean if it is as good as the worst of three plain frames of 64
samples, raw or denoised in the same way, by each of these:

  error    the mean of (x - b)(x - c) in displayed levels, for two plain references, so that bias and blur count
  blocks   the 95th percentile of that over blocks of 16 x 16, so that no method gives up on hard places
  detail   the error of what a blur of 2 pixels removes

It must also keep within fixed limits on its mean, on the mean of each patch, and on the difference between two
seeds, each with its own training, after a blur of 8 pixels. Those stop clamps, leaks, blotches and flicker.

Scenes and plain frames that are already in the work folder are not made again.
"""

import argparse
import dataclasses
import itertools
import json
import os
import pathlib
import subprocess
import sys

import numpy
import OpenImageIO

from atrium import write_atrium
from flat import write_flat
from hall import write_hall

ROOT = pathlib.Path(__file__).resolve().parents[1]
SAMPLE_SCENES = pathlib.Path(os.environ.get("FERRY_SCENES", ROOT.parent / "shared/scenes"))
LUMINANCE = numpy.array([0.2126, 0.7152, 0.0722])

PLAIN_SAMPLES = 64
MOST_BIAS = 0.01
MOST_PATCH_BIAS = 0.03  # Beyond three deviations of the references' own noise.
MOST_FLICKER = 1.0  # RMS, of 255.
LEAST_GAIN = 1 / 1.1  # Of any case: it is never over a tenth later.

COUNTS = (7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48, 56, 64, 70)
SEEDS = (1, 2, 3)
REFERENCE_SEEDS = (101, 102)
BLOCK = 16
MARGIN = 4  # Of each patch, where the denoiser has seen its neighbour in the strip.


@dataclasses.dataclass
class Case:
    scene: str
    shot: str = ""
    mode: str = "on"
    raw_aim: float = LEAST_GAIN
    denoised_aim: float = LEAST_GAIN


CASES = {
    "kitchen": Case("kitchen", raw_aim=8, denoised_aim=3),
    "market": Case("harbor", "market", raw_aim=8, denoised_aim=3),
    "street": Case("harbor", "street", raw_aim=3),
    "tavern": Case("harbor", "tavern", raw_aim=3),
    "waterfront": Case("harbor", "waterfront"),
    "dusk": Case("harbor", "dusk"),
    "regatta": Case("harbor", "regatta"),
    "coffee": Case("coffee"),
    "fur": Case("harbor", "fur", "deep", raw_aim=3),
    "cloud": Case("harbor", "cloud", "deep", raw_aim=3),
    "flat": Case("flat"),
    # No rule of the cache may be tuned to these three.
    "cornell-box": Case("cornell-box"),
    "hall": Case("hall"),
    "atrium": Case("atrium"),
}


def shown(light: numpy.ndarray) -> numpy.ndarray:
    light = light.clip(0)
    return numpy.asarray(255 * (light / (1 + light)) ** (1 / 2.2))


def blurred(patches: numpy.ndarray, deviation: int) -> numpy.ndarray:
    """All pictures here are arrays [patch, row, column, channel]."""
    places = numpy.arange(patches.shape[1])
    weights = numpy.exp(-0.5 * ((places[:, None] - places) / deviation) ** 2)
    weights /= weights.sum(1, keepdims=True)
    return numpy.asarray(numpy.einsum("ay,bx,pyxc->pabc", weights, weights, patches, optimize=True))


def inner(patches: numpy.ndarray) -> numpy.ndarray:
    return patches[:, MARGIN:-MARGIN, MARGIN:-MARGIN]


class Judge:
    def __init__(self, references: list[numpy.ndarray], denoised: list[numpy.ndarray]) -> None:
        # The tone curve would darken the noisy references, and dark pictures would win. Its tangent does not.
        smooth = numpy.mean(denoised, 0).clip(1e-3)
        slope = shown(smooth) / (2.2 * smooth * (1 + smooth))
        self.shown = [shown(smooth) + (slope * (one - smooth)).clip(-200, 200) for one in references]
        # Means are of the light itself, weighted so that no lamp in view decides them.
        self.weights = 1 / (1 + inner(smooth) @ LUMINANCE)
        b, c = (self.weighted(one) for one in references)
        self.means = (b + c).mean((1, 2)) / 2
        self.deviations = numpy.sqrt(((b - c) ** 2).sum((1, 2))) / 2 / b[0].size

    def weighted(self, frame: numpy.ndarray) -> numpy.ndarray:
        return numpy.asarray(inner(frame) @ LUMINANCE * self.weights)

    def figures(self, frames: list[numpy.ndarray]) -> dict[str, float]:
        """The worst of each over the seeds."""
        each = [self.figures_of(frame) for frame in frames]
        worst = {name: max((one[name] for one in each), key=abs) for name in each[0]}
        soft = [blurred(shown(frame), 8) for frame in frames]
        flicker = max(float(numpy.sqrt(numpy.mean(inner(a - b) ** 2))) for a, b in itertools.combinations(soft, 2))
        return worst | {"flicker": flicker}

    def figures_of(self, frame: numpy.ndarray) -> dict[str, float]:
        b, c = (shown(frame) - one for one in self.shown)
        across = frame.shape[1] // BLOCK
        blocks = (b * c).reshape(len(frame), across, BLOCK, across, BLOCK, 3).mean((2, 4, 5))
        means = self.weighted(frame).mean((1, 2))
        beyond_noise = (abs(means - self.means) - 3 * self.deviations).clip(0)
        return {
            "error": float(inner(b * c).mean()),
            "blocks": float(numpy.percentile(blocks, 95)),
            "detail": float(inner((b - blurred(b, 2)) * (c - blurred(c, 2))).mean()),
            "bias": float(means.sum() / self.means.sum() - 1),
            "patch": float((beyond_noise / self.means.clip(1e-4)).max()),
        }


def misses(figures: dict[str, float], plain: dict[str, float]) -> list[str]:
    """Where plain frames are themselves beyond a fixed limit, theirs is the limit."""
    fixed = {"bias": MOST_BIAS, "patch": MOST_PATCH_BIAS, "flicker": MOST_FLICKER}
    return [name for name, value in figures.items() if abs(value) > max(abs(plain[name]), fixed.get(name, 0))]


class Bench:
    def __init__(self, options: argparse.Namespace, name: str) -> None:
        self.options, self.case = options, CASES[name]
        self.mode = options.mode or self.case.mode
        self.width, self.height = map(int, options.resolution.split("x"))
        self.folder = options.work / f"{name}-{options.resolution}-{options.patches}x{options.side}-{options.draw}"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.scene = options.work / self.case.scene
        if not self.scene.exists():
            subprocess.run([options.build / "ferry", *self.recipe(), "-o", self.scene], check=True, capture_output=True)

    def recipe(self) -> list[str]:
        name, sources = self.case.scene, self.options.work / "sources"
        if name == "harbor":
            return ["generate", "harbor", "--size", self.options.harbor, "--production"]
        writers = {"hall": lambda: write_hall(sources, objects=300), "flat": lambda: write_flat(sources)}
        writers["atrium"] = lambda: write_atrium(sources)
        return ["bake", str(writers[name]() if name in writers else SAMPLE_SCENES / name / "scene-v4.pbrt")]

    def trace(self, mode: str, seed: int, counts: tuple[int, ...]) -> pathlib.Path:
        """Returns the stem of the pictures and of their report."""
        options, stem = self.options, self.folder / f"{mode}-{seed}-{counts[-1]}"
        if mode == "off" and stem.with_suffix(".json").exists():
            return stem
        corners = numpy.random.default_rng(options.draw).integers(
            (self.width - options.side, self.height - options.side), size=(options.patches, 2)
        )
        shot: dict[str, object] = {"resolution": [self.width, self.height], "spp": counts[-1], "bounces": 8, "seed": seed}
        shot |= {"light_cache": mode, "replaces": ["aovs"], "aovs": ["albedo", "normal"]}
        job: dict[str, object] = {"scene": str(self.scene), "shot": shot | ({"base": self.case.shot} if self.case.shot else {})}
        job |= {"patches": corners.tolist(), "side": options.side, "counts": counts}
        (self.folder / "job.json").write_text(json.dumps(job | {"prefix": str(stem), "threads": options.threads}))
        report = subprocess.check_output([options.build / "trace_patches", self.folder / "job.json"])
        stem.with_suffix(".json").write_bytes(report)
        return stem

    def patches(self, stem: pathlib.Path, count: int, layer: str) -> numpy.ndarray:
        image = OpenImageIO.ImageBuf(f"{stem}.{count}.exr")
        channels = [image.spec().channelnames.index(layer + name) for name in "RGB"]
        side = self.options.side
        return numpy.asarray(image.get_pixels("float")[:, :, channels].reshape(-1, side, side, 3), float)

    def seconds(self, stems: list[pathlib.Path], counts: tuple[int, ...], count: int, denoising: float) -> float:
        """Of a whole frame, in the slowest seed. A sample is charged its mean over all the counts."""
        reports = [json.loads(stem.with_suffix(".json").read_text()) for stem in stems]
        scale = self.width * self.height / (self.options.patches * self.options.side**2)
        return float(max(r["training_s"] + scale * (sum(r["tracing_s"]) * count / counts[-1] + denoising) for r in reports))

    def compare(self, name: str) -> bool:
        many = self.options.reference
        references = [self.trace("off", seed, (many,)) for seed in REFERENCE_SEEDS]
        judge = Judge(*([self.patches(stem, many, layer) for stem in references] for layer in ("", "denoised.")))
        counts = tuple(self.options.counts)
        turns = [(self.trace("off", seed, (PLAIN_SAMPLES,)), self.trace(self.mode, seed, counts)) for seed in SEEDS]
        plain, cached = [one for one, _ in turns], [one for _, one in turns]
        before, after = (json.loads(stems[0].with_suffix(".json").read_text()) for stems in (plain, cached))
        print(
            f"{name}, {self.mode}: {before['rays_a_path']:.1f} to {after['rays_a_path']:.1f} rays a path, "
            f"training {after['training_s']:.0f} s, table {after['table_bytes'] / 1e6:.1f} MB"
        )
        passes = True
        for label, layer, aim in ("raw", "", self.case.raw_aim), ("denoised", "denoised.", self.case.denoised_aim):
            bar = judge.figures([self.patches(stem, PLAIN_SAMPLES, layer) for stem in plain])
            denoising = min(after["denoising_s"]) if layer else 0
            plain_seconds = self.seconds(plain, (PLAIN_SAMPLES,), PLAIN_SAMPLES, denoising)
            but_for = ""
            for count in counts:
                figures = judge.figures([self.patches(stem, count, layer) for stem in cached])
                gain = plain_seconds / self.seconds(cached, counts, count, denoising)
                if not (missed := misses(figures, bar)):
                    break
                if missed == ["patch"] and not but_for:
                    but_for = f"; but for a patch that is {figures['patch']:.1%} off, clean at {count} and {gain:.2f} times sooner"
            verdict = f"not clean at {count} samples, by {', '.join(missed)}" if missed else f"clean at {count} samples"
            print(f"  {label}: {verdict}, {gain:.2f} times sooner (aim {aim:.2g}){but_for}")
            print("   ", ", ".join(f"{key} {figures[key]:.3g}/{bar[key]:.3g}" for key in figures), flush=True)
            passes &= not missed and gain >= aim
        return passes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    add("--work", type=pathlib.Path, required=True, help="the folder for scenes and pictures")
    add("--mode", choices=("on", "deep"), help="in place of each case's own")
    add("--resolution", default="3840x2160")
    add("--patches", type=int, default=48)
    add("--side", type=int, default=64, help=f"of a patch, in multiples of {BLOCK}")
    add("--draw", type=int, default=0, help="chooses the patches; judge a build by a draw that it was not tuned to")
    add("--reference", type=int, default=1024, help="the samples of each reference")
    add("--counts", type=int, nargs="+", default=COUNTS, help="of samples, at which a cached frame is judged")
    add("--harbor", default="1GB", help="its size")
    add("--threads", type=int, default=os.cpu_count())
    add("--build", type=pathlib.Path, default=ROOT / "build")
    options = parser.parse_args()
    if not set(options.cases) <= set(CASES) or options.side % BLOCK != 0:
        parser.error(f"it takes cases among {', '.join(CASES)}, and a side in multiples of {BLOCK}")
    if missed := [name for name in options.cases if not Bench(options, name).compare(name)]:
        sys.exit(f"missed an aim: {', '.join(missed)}")


if __name__ == "__main__":
    main()
