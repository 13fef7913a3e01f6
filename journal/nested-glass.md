# Nested glass

**Topic:** Shading and lights. **Question:** How does glass within glass refract, on any worker? **Answer:** A ray carries each solid's index and priority, and an outranked surface is a clear pane. **Key number:** 0.2 to 1.3% more instructions in other scenes

**Decision.** A ray carries the index, the priority and the medium of each solid that it is inside. A surface of glass is shaded with the ratio of the indices on its two sides.
A surface that a solid of higher priority outranks is shaded as a clear pane, and shadow rays pass it in the cast. The scene's index says whether its source means an `ior` so.

**Date:** 2027-01-10. **Status:** in use.

## The problem

Ice in a drink in a glass [refracted as if each were in air](bugs/nested-glass-refracts-as-in-air.md). The method is Schmidt and Budge's, of 2002. What is new in Ferry is that a worker has only some of the
scene's materials, so a ray cannot name a material and have it looked up. And scenes with no nested glass had to keep their bits, and their speed to within 2%.

## What a ray carries

| Option | Why it won or lost |
|---|---|
| The former 64 bits, which held the solids as the digits of a number | The digits were the shot's absorbing materials, which every worker knows. The indices are the scene's, and may have textures, so no frame can number them. |
| Those digits, and a second stack of indices and priorities | It would add 32 bytes to a ray in memory, but both stacks would have to be searched and changed in step. It was not built, since the next was cheap enough. |
| **17 entries of 6 bytes** | It adds 96 bytes in memory, whose copies are much of what scenes without glass pay below. The manual had promised 17 solids with nine absorbing materials. |

The stack is sorted by priority, so its last entry fills the place, and absorption needed no new rule. An entry counts up to 32 like solids in a row, so a splash of overlapping drops does not fill it.
An index is kept in steps of 1/4096. A surface's own index is rounded alike before the division, so equal indices give exactly one. Against the air the unrounded index serves, which keeps the old bits.

On the wire a ray in no solid has no new byte. One solid takes 8 bytes, where an absorbing one took 10. The fingerprint of a ray, by which workers keep hits for new lights, now skips a large part that is not sent.
`terms_of_trails` needed no change, since the lights reach a stack only by their lists of `shadowed_by`, which are in the view's key.

**Which solid does a ray leave?** The last that has the same priority, medium and index. Failing that, the same medium will do, for an index that has a texture, and then the same index, for a bottle whose faces have two
materials. Without those two rules such a solid would never be left, and all the glass behind it would vanish. A solid that the ray never entered is taken to have held it from the start.

## Outranked surfaces

The first plan was a stage of its own, which would hand the ray on. But such a surface may glow, lie in fog, or be met after the last bounce, and a pane already has an answer to each, with its credit. So the surface's parameters are
replaced by those of a clear pane. It keeps its glow, because the light table samples that, and the two strategies must agree.

A path that goes through a pane still competes with light sampling, so shadow rays must pass too.

| Option | Why it won or lost |
|---|---|
| Shadow rays stop, and the path takes all the light | It is unbiased for lights that have a size. But glass that is not there would cast the shadow of a point light. |
| Retrace each shadow ray that starts in a solid, with its stack | Every shadow ray from the bed of a pool would be traced twice. |
| **The shadow ray carries one priority** | A ray that reaches its light has crossed no true surface, so the same solid fills its whole way. `accept` passes any solid glass of a lower priority, in any order of regions. |

So the cast must know a priority without a texture, and shading asks the same function. For a light that some solids do not shade, the priority is that of the highest which does. If the two differ for a path that competes, it forks.

A surface between two solids of equal priority is a true one, even with a ratio of one. It may have a tint or a coat, and a shadow ray could not tell it from the far side of its own solid without a count.

Russian roulette looks at the throughput times the index, since radiance comes back on the way out of glass. That factor is now the index of the solid that the ray goes into, and not the ratio. Otherwise a face of ice would end paths in a drink that have lost no light.

## What an index means

- **pbrt** defines `eta` as the ratio at the surface, and its scenes model each interface. They keep their bits.
- **glTF**'s `KHR_materials_volume` makes a mesh the boundary of a volume. The draft that was read has the renderer set the indices of both sides, and cites Schmidt and Budge. So its glass nests, with equal priorities.
- **USD** nests, as Arnold, Karma and RenderMan do. That includes Blender's exports, though Cycles takes an index for a ratio. An index below one can only be a ratio, and stays one.
- **A scene that was baked before** does not say where it came from, so it keeps its picture.

That flag is in the scene's index. A key in the scene's shot would have been lost by every complete shot file, which is not laid over the scene's. A flag in each material would have made pbrt's regions extended, and slower.

| Renderer | Name | Direction | How it was checked |
|---|---|---|---|
| Arnold | `dielectric_priority`, default 0 | The highest wins | Its manual's example has glass at 3, ice at 2 and liquid at 1 |
| RenderMan | `trace:intersectpriority`, default 0 | The lowest wins | Its manual says so, from version 21 on, with glass at 1 and liquid at 2 |
| Karma | `karma:object:dielectricpriority`, default 0 | The lowest wins | The name and the default are in another renderer's notes on Karma. An artist's account of Karma's setting, on 80.lv, says that lower numbers win, with glass at 0, bubbles at 5 and liquid at 10. SideFX's own page on it was not found |

## The cost

Instructions a ray, as Valgrind counts them, at 96 x 54 and 8 samples, less a frame of one pixel. Each picture has the bits of release 0.2.0 (98a71f27).

| Scene | 0.2.0 | At 41faba15 | With fewer lookups | And with `Solid` by reference (now) |
|---|---|---|---|---|
| The harbor's `market` | 6,080 | +0.43% | +0.42% | +0.42% |
| Cornell box | 2,726 | +0.95% | +0.94% | +0.94% |
| Coffee maker, with glass | 4,226 | +0.80% | +0.77% | +0.75% |
| Nine balls of glass before a wall, which do not nest | 4,889 | +1.49% | +1.41% | +1.29% |
| The same, absorbing | 5,118 | +2.07% | +0.30% | +0.18% |

The counts include whatever else has changed since 0.2.0. The balls are USD spheres of smooth glass, under a dome and a sphere light.

An earlier scene of nine balls was not kept. It took 4,109 instructions a ray in 0.2.0, and the first version cost it +9.1%. The wrong guess was that glass is rare enough for the general rules to serve every hit.
Most glass has the air on one side, and that case now skips the search of the stack (`SolidStack::is_alone`), which took those balls to +2.3%. Not looking up a medium, a class and a priority in a shot that has none took them to +2.04%,
and to +2.1% if they absorbed. That scene paid more than today's clear balls do, and the last two changes could not be counted on it.

- **Fewer lookups** gain 91 instructions a ray on the absorbing balls, and 4 on the clear ones. One absorbing material used to turn all three lookups on, and finding a priority copies a whole material. Now each lookup has its own condition.
  A priority is found only in a packet that has extras, or for a ray that is inside another solid.
- **`Solid` by reference** gains 6 on both. The compiler took each copy apart into its bit fields, and `is_alone` now compares the six bytes at once.

The second wrong guess was that copying and clearing the stack was most of the cost. Of the 63 instructions that the clear balls still pay, 33 are in `nest_solids`, and 14 in `sample_bsdfs`, which copies the stack and crosses the surface.

With `"nested_glass": false`, all 145 random scenes that 0.2.0 could read had its bits. With the default, 52 of 62 had. The random scenes are full of overlapping glass.

## What is left

- The camera is in the air. To know better, each path would first have to find the solids about its start, on any worker.
- An opaque surface, a coat and a sheet under water reflect as they do in air.
- Faces that lie in the same place are seen as one, so solids must overlap.
