# Reading USD

**Topic:** Importing and baking. **Question:** How is a USD stage read, if it is larger than memory? **Answer:** By a Python translator on Pixar's library, one payload at a time. **Key number:** 2.4 GB in 201 MB

**Decision.** A Python translator on Pixar's `usd-core` wheel composes the stage in a child process, and streams records to the baker. It loads
payloads one at a time. **Date:** 2027-01-05. **Status:** in use.

## The problem

A studio's scenes are USD, and what a stage shows depends on thousands of rules of composition. A stage can also be far larger than memory.
No figure here is a benchmark: the times are from a shared machine, and only their proportions mean anything. The sizes are of resident memory.

## Who composes

| Option | Finding |
|---|---|
| The `usd-core` wheel, in a child process | **Chosen.** It is Pixar's own composition. A crash on a damaged layer becomes an error, and the farm never needs Python. It costs 0.4 s and 130 MB to start. |
| Linking OpenUSD | Not built. Debian 12 has no package, and the wheel has no headers. |
| TinyUSDZ | Not built. It had already refused the sample teapot's nested variants. |

The translator keeps to composition and whole arrays. Triangulating, subdividing, multiplying nested instances out and the maths on texels are in C++.
It takes about 0.25 ms for an instance and 0.35 ms for a mesh, on one thread, so a million prims take minutes. A point instancer is one prim.

The translator is a zip file inside the program, which Python runs from memory. So it cannot be of another version than its reader, and a bundle needs no more files.

## Payloads

`tests/system/usd_city.py` wrote the stages, which were baked with `--memory 256MB`.

| Stage | Version | Translator | Both processes |
|---|---|---|---|
| 400 binary payloads, 2.4 GB, 54 M triangles | Unloading alone (3d29430) | 148 MB | 201 MB |
| 150 text payloads, 1.6 GB | Unloading alone (3d29430) | 466 MB | 501 MB |
| The same | With a fixed `mmap` threshold, and `malloc_trim` after unloading | 238 MB | not measured |

We first suspected that USD kept the layers. It does not: the C library kept their memory. Parsing one text layer takes five to ten times its size for a
moment, which is the rest of the excess, so large payloads should be binary.

Loading 20,000 sibling instances of one payload one at a time took 3.4 ms each, and had not ended after 200 s. They are now loaded in growing batches
(0.9 ms each), but only copies of one asset are, since loading ahead is then sure to take no more memory.

USD numbers its prototypes in the order in which they appear, and numbers them anew after unloading. Using those names would make the scene depend on
`--memory`. A prototype is therefore named by the arcs that compose it, and by the materials that its prims come to have.

## MaterialX files

The wheel cannot open `.mtlx`, and the chess set has no other materials. A second reader of networks, for XML, would not see what other layers override.
So each file is converted to a layer in memory, and USD composes that. One reader of networks then serves both.

## Maths on images

Ferry's material has no graph. Constants are folded in the translator, and an image times a constant needs nothing more. Other maths on images that are
mapped alike is run once for each texel, which makes a new texture but costs nothing in a render. It is exact at the texels, and filters the result and
not the inputs. Only images with different mappings are stacked at render time.

Vertex colours first used glTF's palette, with one colour a triangle (3d29430), and the sample of primvar interpolation came out in facets. They now travel
as the two sets of uv, into [a ramp for each channel](bugs/vertex-colours-turn-grey.md), which interpolates them exactly and took colours out of the tessellator.

## Blender's export

Against Cycles, by blocks of the picture of `tests/system/blender_export.py`, the mean error is 2.3%. The first try showed four things that Blender 4.5
writes differently from what it renders, which [the guide](../docs/usd.md#from-blender) lists. Without its MaterialX option it writes glass as opaque plastic,
and nothing in the file says otherwise.
