"""Judges whether frames are clean, and exits 1 if one misses a limit.

speckle   The shot as it stands must have no speckle, and must keep the mean luminance of the same
          shot with no clamp and no regularization.
denoise   A denoised frame of 16 samples must have less error than a plain one of 128.

Frames that are already in the output folder are not rendered again, so they can be made on one
machine and judged on another."""

import argparse
import json
import pathlib
import subprocess
import sys

import numpy as np
import OpenImageIO

ROOT = pathlib.Path(__file__).resolve().parents[1]
LUMINANCE = (0.2126, 0.7152, 0.0722)

MOST_BIAS = 0.05
# A speck is a pixel that the display shows this much brighter, of 255, than anything within a pixel
# of it in a frame with another seed. A lamp or a glint is in both frames, and so is no speck.
SPECK_CONTRAST = 32
MOST_SPECKS_IN_A_MILLION = 20
FEW_SAMPLES, MANY_SAMPLES = 16, 128


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("check", choices=("speckle", "denoise"))
    add("shots", nargs="+", metavar="SCENE[:SHOT]")
    add("--out", type=pathlib.Path, required=True, help="the folder for the frames")
    add("--resolution", help="by default 3840x2160 for speckle, and 960x540 for denoise")
    add("--crop", metavar="X0,Y0,X1,Y1")
    add("--spp", type=int, help="of the frame for speckle (256), or the reference (1024)")
    add("--farm", help="a farm file; without one, the frames are rendered here")
    add("--threads", help="for frames that are rendered here")
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    options = parser.parse_args()
    resolution, samples = {"speckle": ("3840x2160", 256), "denoise": ("960x540", 1024)}[options.check]
    options.resolution = options.resolution or resolution
    options.spp = options.spp or samples
    return options


class Shot:
    def __init__(self, options, name):
        self.options = options
        self.scene, _, self.shot = name.partition(":")
        self.name = self.shot or pathlib.Path(self.scene).stem
        self.place = ["--farm", options.farm] if options.farm else []

    def ferry(self, *arguments):
        command = [self.options.ferry.resolve(), *map(str, arguments), *self.place]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout

    def write_shot(self, path, changes):
        chosen = ("--shot", self.shot) if self.shot else ()
        path.write_text(json.dumps(json.loads(self.ferry("shot", self.scene, *chosen)) | changes))

    def frame(self, label, *more, layer="", **changes):
        """The colours of one layer, as an array [row, column, channel]."""
        options = self.options
        size = options.resolution + (f"-{options.crop}" if options.crop else "")
        path = options.out / f"{self.name}-{size}-{changes['spp']}-{label}.exr"
        if not path.exists():
            self.write_shot(path.with_suffix(".json"), changes)
            for option in ("resolution", "crop", "threads"):
                if getattr(options, option):
                    more += (f"--{option}", getattr(options, option))
            command = "submit" if options.farm else "render"
            self.ferry(command, self.scene, "--shot", path.with_suffix(".json"), "-o", path, *more)
        image = OpenImageIO.ImageBuf(str(path))
        channels = [image.spec().channelnames.index(layer + name) for name in "RGB"]
        return image.get_pixels("float")[:, :, channels]


def displayed(light):
    """Codes from 0 to 255, by the tone curve of src/render/image/tone_map.h and then sRGB's."""
    gray, contrast, leak = 0.18, 1.4, 0.08
    light = light.clip(0, 1e6)
    film = gray * ((light * (1 - leak) + leak * light.mean(-1, keepdims=True)) / gray) ** contrast
    film /= film + 1 - gray
    linear = ((film - leak * film.mean(-1, keepdims=True)) / (1 - leak)).clip(0, 1)
    return 255 * np.where(linear <= 0.0031308, 12.92 * linear, 1.055 * linear ** (1 / 2.4) - 0.055)


def specks_in_a_million(frame, other):
    brightness, others = displayed(frame) @ LUMINANCE, displayed(other) @ LUMINANCE
    around = np.lib.stride_tricks.sliding_window_view(np.pad(others, 1, "edge"), (3, 3))
    return 1e6 * np.mean(brightness > around.max((-2, -1)) + SPECK_CONTRAST)


def check_speckle(shot):
    spp = shot.options.spp
    frame = shot.frame("seed0", spp=spp, seed=0)
    other = shot.frame("seed1", spp=spp, seed=1)
    unbiased = shot.frame("unbiased", spp=spp, seed=0, clamp=0, regularize=False)
    specks = max(specks_in_a_million(frame, other), specks_in_a_million(other, frame))
    bias = (frame @ LUMINANCE).mean() / (unbiased @ LUMINANCE).mean() - 1
    grain = np.std((displayed(frame) - displayed(other)) @ LUMINANCE) / 2**0.5
    print(
        f"{shot.name}: {specks:.1f} specks in a million pixels (limit {MOST_SPECKS_IN_A_MILLION}; "
        f"unbiased {specks_in_a_million(unbiased, other):.0f}), luminance {bias:+.1%} "
        f"(limit {MOST_BIAS:.0%}), grain {grain:.2f} of 255"
    )
    return specks <= MOST_SPECKS_IN_A_MILLION and abs(bias) <= MOST_BIAS


def errors(frame, reference):
    # The reference's own noise would otherwise shrink some divisors, and so weigh on the result.
    around = np.lib.stride_tricks.sliding_window_view(
        np.pad(reference, ((1, 1), (1, 1), (0, 0)), "edge"), (3, 3), (0, 1)
    )
    return {
        "relative MSE": np.mean((frame - reference) ** 2 / (around.mean((-2, -1)) ** 2 + 0.01)),
        "displayed MSE": np.mean((displayed(frame) - displayed(reference)) ** 2),
    }


def check_denoise(shot):
    """The reference has a seed of its own, so its noise adds the same to both errors."""
    reference = shot.frame("reference", spp=shot.options.spp, seed=1)
    plain = errors(shot.frame("plain", spp=MANY_SAMPLES, seed=0), reference)
    denoised = shot.frame("denoised", "--denoise", layer="denoised.", spp=FEW_SAMPLES, seed=0)
    denoised = errors(denoised, reference)
    figures = (f"{name} {denoised[name]:.3g} against {plain[name]:.3g}" for name in plain)
    print(f"{shot.name}: denoised at {FEW_SAMPLES} against plain at {MANY_SAMPLES}:", *figures, sep="\n  ")
    return all(denoised[name] < plain[name] for name in plain)


def main():
    options = parse_options()
    options.out.mkdir(parents=True, exist_ok=True)
    check = {"speckle": check_speckle, "denoise": check_denoise}[options.check]
    missed = [name for name in options.shots if not check(Shot(options, name))]
    if missed:
        sys.exit(f"Missed a limit: {', '.join(missed)}")


if __name__ == "__main__":
    main()
