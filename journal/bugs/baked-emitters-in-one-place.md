# Baked emitters that lie in one another gave less than their sum

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** It was found by reasoning, while [a shot's twin lights](twin-lights-lose-light.md) were mended. Two glowing meshes in one
plane gave between once and twice the light of one. So did a shot's light that lay in a glowing mesh. An emitter that lay in a plain surface, or
back to back with another, lost light too.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Light sampling reaches both, but a bounced ray was shaded only at its nearest triangle.

**Fix.** Wherever a path lands, it asks the light tree for the rows of the light table that lie there, and takes their light too, each with its own
texture and MIS weight (`render/shade/twin_emitters.h`). A row counts if it is parallel to the surface, and within the margin by which its shadow rays stop
short. Behind an opaque surface it must also be within the rounding of their corners. The point is first moved off the edges of its own triangle, so that a neighbour never counts, and so a scene without such emitters keeps its
pixels. The answer depends only on the hit and the table, which every worker has.

An emitter that lay less than that margin behind glass was wrong too: shadow rays never met the glass, and the path was bent by it.
Such a path now takes the light at the glass, and goes on from beyond the emitter. The triangles of one shot's light that lie in one another count each, too.

An emitter with no row, which is a cut-out or one that a full table has left out, is never sampled. It is [hit or hidden as any surface is](unsampled-emitter-in-a-surface.md).

**Test.** `test_light_limits.LightsInOnePlace` and `BakedEmittersInOnePlace`, which were seen to fail without the fix, but for those that check what must not change. In 80
random cases of ten kinds of pair, at scales from 1e-3 to 1e3 and off the centre, the sum was right to 0.3%.

**Cost.** A search of the light tree at each landing, in a scene that has baked emitters. The kernel probe has changed. The harbor has no baked emitters, and
keeps its pixels. Long slanting emitters cost most, since their boxes hold many landings: a glowing fan of 4,096 slivers took 3.5 times as long, and a room
that 200 thin glowing tubes cross, 9 times. Panels and balls took up to a fifth longer.

**Attempts to break it.** An independent review found that the first fix let a far camera [see through what lay just before an emitter](far-camera-sees-through-covers.md).
Finely divided glowing balls, as small as 1 cm and as far off as 3 km, counted once. Random scenes full of near twins, with textures and instances, had the same bits
in any regions and on farms. Without the twins, or without those of one shot's light, the kernel probe is another. The changed tests are as strict as they were.

A later review put one of a shot's lights 0, 0.001 and 0.1 behind another, and looked from 5, 500 and 5,000 away. Only those in one place gave their sum.
