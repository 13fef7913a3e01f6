# Shading networks as programs

**Topic:** Importing and baking. **Question:** How does a MaterialX network run at each hit? **Answer:** As a straight list of steps on single numbers, for eight hits at once. **Key number:** 1,240 cases agree with MaterialX's GLSL

**Decision.** The translator compiles a network to a straight list of steps on single numbers. One interpreter runs it: at hits, over texels, over voxels, for cut-outs and for displacement.
**Date:** 2027-01-08. **Status:** in use.

**Problem.** Maths was baked into texels, and everything else was refused: noise, ramps, triplanar maps, bump and painted masks. Three mechanisms had grown to stretch that: stacks of
textures with a scale and a bias each, resampling over the unit square, and ramp textures that turned uv back into vertex colours. All three are gone from the importers. The kernel still reads stacks,
since released scenes have them.

**Choices.** Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| What is a register? | One number for each of eight hits. Swizzles, conversions and matrices then cost no step, and a channel that nothing reads is never worked out. There are 31 operations. | Four channels, as the texel program had: most masks are one number. A JIT: nothing would prove that two machines agree. |
| Where do definitions come from? | The files in MaterialX's wheel, read only when a node is not native. It is a download of 10 MB. | A copy of 600 KB in the repository. `range`, `contrast`, `saturate`, `colorcorrect` and `hsvadjust` had been written by hand, and now come from their graphs. |
| Derivatives, for filtering and bump | Symbolic, in the compiler. A noise's slope is its rise over 1/256 of a cell. | Running the graph three times, a ray's width apart. That width may be zero, or below a float's step, and `modulo` would give a seam of coarse texels. |
| Normals | In the world, as MaterialX has them. One that is made only of the surface's axes is rewritten into tangent space, so a normal map is still a plain texture. | |
| Closures that one material cannot blend | One or the other at each hit, by a hash of the ray. It is exact in the mean, and the BSDF is unchanged. | A list of lobes at each hit, for which every scene would pay. |
| A lookup that lacks its page | It gives zero and the program goes on, so the hit has the same number of reads each time that it parks. | Stopping there, which takes a round trip for each lookup and not for each link. |
| A computed glow | Left out of the light table, as a glowing cut-out is. | Light sampling would need the program and the primvars on every worker. |

Maths on images that are laid alike is still baked: it is one lookup where a program would make several, and its MIP levels average the result and not the inputs.

**Cost.** CPU seconds of one thread for 64 subdivided balls under a dome, at 512 x 256 and 16 samples. One run each, on a loaded machine, so trust only differences of a tenth or more.

| The base colour | One material | 16 that differ |
|---|---|---|
| A constant | 2.4 | 2.3 |
| One texture | 2.3 | 2.2 |
| Vertex colours | 2.4 | 2.9 |
| Two images that are laid differently | 2.8 | 3.0 |
| An image, and vertex colours in a table | 2.9 | 3.3 |
| Four octaves of noise | 2.7 | 2.7 |
| That, and its bump | 3.0 | 3.6 |
| Triplanar | 3.0 | 3.1 |
| Hex tiling | 3.0 | 3.2 |

Baking maths into an image of 2,048 x 2,048 took 0.5 to 1.5 CPU seconds before. The interpreter took 1.0 to 2.6 for one texel at a time, and takes 0.9 to 1.1 for eight. A `range` or a `colorcorrect` that
only scales is no longer seen to be linear, so its image is now computed where it was shared.

**Checked** against MaterialX's own GLSL, run by Mesa's software driver, in 1,240 cases. That found one fault: the compiler took a power of one for its base, though a negative base gives zero,
which doubled `range` and all that uses it. Hex tiling and `unifiednoise` are held only to 0.03, since their own hashes magnify a rounding by thousands.

Ten of Blender 4.5's node trees were exported and set beside Cycles: checkers, a hue, object coordinates, a computed alpha, and four mixes of unlike shaders. In nine, each channel's mean was within 0.011. The tenth is a
Noise Texture, which Blender exports as another noise.

**Wrong guesses.**

- A primvar that is constant over a face does not arrive exactly: the weighted sum of three equal corners may be a rounding off, and `floor` then gives the face before. Where its gradient is zero, a corner is read.
- A prototype's space is not always the one that its source gave. A far mesh in it is rounded about an anchor, so its material's object space moves with it (`MaterialTable::about`).
- A program first counted toward `--region-size`. One that was larger than that cut its mesh into regions of one triangle, each with the whole program.
- A computed displacement first gave every prim 260,000 triangles. Its heights are now sampled at 256 places, and the count is halved for as long as the chords stay close to them.
