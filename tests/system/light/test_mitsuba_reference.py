"""Ferry's light against a recorded render by Mitsuba 3. It needs neither Mitsuba nor the sample scenes."""

import mitsuba_room
import numpy
from harness import read_exr
from made_scenes import MadeSceneTest

BLOCK = 8
SEEDS = 16
# Of the 144 comparisons, a sound renderer fails one by chance less than once in 10,000 runs.
MOST_DEVIATIONS = 5


def blocks(pixels):
    return pixels.astype(float).reshape(-1, BLOCK, pixels.shape[1] // BLOCK, BLOCK, 3).mean((1, 3))


class Room(MadeSceneTest):
    def deviations(self, **changes):
        """For each block and channel, Ferry's mean less Mitsuba's, in standard errors of that difference."""
        recording = read_exr(mitsuba_room.RECORDING)
        scene = mitsuba_room.ferry_scene().write(self.folder)
        shot = mitsuba_room.SHOT | changes
        renders = numpy.stack([self.render(scene, spp=128, seed=seed, **shot).rgb for seed in range(SEEDS)])
        # Pixels are independent, so a block's variance is estimated from all its pixels at once.
        variance = renders.var(0, ddof=1) / SEEDS + numpy.stack([recording[f"variance.{c}"] for c in "RGB"], -1)
        found, expected = blocks(renders.mean(0)), blocks(recording.rgb)
        # A block that sees only the sky has no noise, and is held to the precision of Ferry's sums.
        error = numpy.sqrt(blocks(variance)) / BLOCK + 1e-4 * expected
        print(f"{found.mean() / expected.mean():.4f} of Mitsuba's light, and a typical error of", end=" ")
        print(f"{numpy.median(error / expected):.2%}; at worst {abs((found - expected) / error).max():.1f} errors off")
        return (found - expected) / error

    def test_every_block_agrees_within_the_noise(self):
        self.assertLess(abs(self.deviations()).max(), MOST_DEVIATIONS)

    def test_the_comparison_notices_a_missing_last_bounce(self):
        self.assertLess(self.deviations(bounces=mitsuba_room.BOUNCES - 1).min(), -MOST_DEVIATIONS)
