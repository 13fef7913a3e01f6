# Whatever moves has evenly spaced keys

**Topic:** Finding hits. **Question:** How is what moves hit exactly, and quickly? **Answer:** Evenly spaced keys, one blend, and boxes that move **Key number:** 1.3 to 1.9 times the time of a still scene

**Decision.** A ray's time is a pure function of its key. Whatever moves has keys at evenly spaced times over the baked shutter, which one
rounded formula blends. The bake makes one item of each span between two keys, and a tree of moving things has boxes that move with them.
**Date:** 2027-01-08. **Status:** in use.

## The problem

Everything in a shot may move: points, transforms, instancers, curves and lights. A sample must keep its bits however the scene is cut, a
fast object must not be ruinous to trace, and a scene without motion must keep its bits and its speed.

## The design

- **Time is not carried.** `Frame::time_of` draws it from the pixel and the sample, so a shadow ray has its path's time, and
  `shutter_range` narrows it with no bake.
- **One item for each span** (`bake/`, `geometry/moving_bvh.h`). An item has two keys and a fixed size, so it is cut among regions, and
  spilled to disk, as a triangle is. A ray's time lies in exactly one of an object's spans. A node holds the times at which each child
  has anything in it, and two boxes for each, whose blend holds the blend of everything below.
- **A pose turns** (`geometry/course.h`). A leg is a turn about a pivot that moves, and a stretch. The importers sample the composed
  transform densely, so a fan that goes round twice is not mistaken for one that stands. `Course` then drops the keys that it can follow to
  0.0001, with at most 0.26 of a turn in a leg.
- **A moving instance travels posed.** A ray that leaves a worker carries the pose at its own time, so the next worker needs no keys.
- **A light stays, and the ray moves.** A shot's light is sampled and hit in its own frame at rest. An emissive triangle has a row for
  each span. The light tree holds swept bounds, which costs noise and no bias.
- **Vectors** are the first hit's velocity on the film, less the camera's, in pixels for the baked shutter.

## What lost

- **Swept boxes alone.** A ray then tests everything that ever passes through it. A node whose children hardly move does use them.
- **Nodes with a box for every key.** It was written first. Objects with different counts of keys cannot share such a node, and an item of
  65 keys cannot be divided among regions.
- **Always taking the most keys** for a course that no count follows closely. Samples at thirds of the shutter fall between 64 spans, and a
  quarter of the random stages were refused. The translator now takes the best of 48, 60 and 64.

## Numbers

CPU seconds of one thread for 128 × 128 × 64 paths under a dome, the better of two runs on a busy machine.

| Scene | Seconds | Against still |
|---|---|---|
| A blade of 51,000 triangles, still | 0.32 | 1 |
| It flies ten times its width, by its transform | 0.43 | 1.3 |
| The same, by its points | 0.48 | 1.5 |
| It makes a whole turn | 0.54 | 1.7 |
| 20,000 instanced cubes, still | 1.91 | 1 |
| Each goes its own way, as far as its side | 2.73 | 1.4 |
| Ten times as far | 3.68 | 1.9 |

**Roofline.** A moving node decodes two boxes and blends them, which is about twice a still node's arithmetic, and a moving triangle reads
twice the vertices. So a cast that culls as well as a still one costs up to twice as much. Every row is within that.

`bench/equal_noise.py motion` sets a fan, a flying head and a waving flag beside Cycles 4.5. The means are within 0.1% in red and green and
0.7% in blue. The pictures differ by 0.0107 RMS, where their noise alone gives 0.0093.

## Noise

Ferry's variance for each sample was 2.9 times Cycles' there. A sample is what the time shows, times the light that was chosen, and the two were stratified apart. At 64 samples:

| | Relative variance |
|---|---|
| Cycles | 0.039 |
| Time stratified by itself | 0.113 |
| Together with the place in the pixel. **This was the wrong guess** | 0.110 |
| **Together with the first choice of a light** | 0.065 |
| And Blender's sky, an image of one colour, taken for a plain sky. Alone that gives 0.105 | 0.064 |
| **And a plain sky left mostly to a surface's own rays,** here by a 64th of its guess. [A 32nd](cost-of-a-path.md) is in use | 0.043 |
| With no sample for the sky at all | 0.038 |

The choice of a light takes its bits after the 24th from the number that is now the time. That ties them only for an emitter whose chance is near 2⁻²⁴.

A given noise took 2.5 times Cycles' time, and now takes 0.78, 0.81 and 0.82 of it, at 256 samples on a busy machine. These changes alone gave 0.97, 0.98 and 1.11; the rest is from other work on the kernel.

**Coverage is no noisier for it.** A streak's test then failed at 64 samples, by 0.039 against its 0.03, and was given 128. To see why, a card of 8 pixels was blurred with 20 seeds. These are the RMS errors of its alpha, each good to 0.7%.

| | There and back, 16 samples | 64 | 128 | Sliding, 16 | 64 | 128 |
|---|---|---|---|---|---|---|
| Time stratified by itself | 0.0442 | 0.0154 | 0.0105 | 0.0342 | 0.0122 | 0.0082 |
| With the choice of a light | 0.0439 | 0.0155 | 0.0105 | 0.0343 | 0.0121 | 0.0083 |

The test had been lucky. At 64 samples, a third of all pairs of rows miss 0.03 somewhere, in either build. At 128, up to one in a hundred does, so another change of the numbers may yet trip it.
