# Refusing what was not read

**Topic:** Importing and baking. **Question:** Which of other renderers' controls are refused? **Answer:** All that nothing has read, unless they are known to be harmless. **Key number:** -

**Decision:** the importers list what is harmless, and refuse whatever else they have not read. **Date:** 2027-01-09. **Status:** adopted.

## The problem

The USD translator listed the controls of other renderers that it refuses, and the glTF importer refused only required extensions. [All others](bugs/unlisted-controls-pass-in-silence.md)
gave another picture with exit 0. With the lists turned round, a forgotten entry costs an `--allow`, and not a wrong frame.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which attributes are judged | Those in a renderer's namespace, and a few of Omniverse's that have none | All. Pipelines keep notes on every prim, and no renderer reads them. Unknown `inputs:` of lights were tried, and refused a rig that passes them on to other lights. |
| How reading is known | `Context.recording`, only while a prim with a control that is neither harmless nor idle is read | A list of names beside the readers, which would drift from them. |
| When a control is judged | At each shown prim that has or inherits it, by what that prim is | Where it is written. A group's height of displacement would refuse a set that displaces nothing. |
| Samples, depths, clamps, filters, dicing | Harmless | Maya and Solaris write them into every stage, and a shot has its own. |
| An `over` that meets no prim | Refused within a material in use, or where its prim is a group away | All. One whose prim is gone shows in no renderer, and one at the root may be a class. |
| glTF's pointers to materials, lenses and lights | The frame's values replace the document's | Asking the animation in each reader, where one would be forgotten. |

These stay warnings, since the picture is the format's own fallback or differs only in effort: a binding to a material that does not exist, render settings that are named and absent,
missing uv, glTF's tint for an even thickness, and pbrt's filters, integrators and limits.

## Cost

`ferry shot` of 8,000 meshes of one triangle, in seconds of CPU, in turn, on a machine with a load of about 80. The second stage has four of Maya's controls on each mesh.

| Stage | Before | After |
|---|---|---|
| No controls | 6.8, 7.9, 7.9 | 7.7, 8.1, 6.8 |
| Maya's | 7.0, 8.5, 7.4 | 8.9, 10.4, 7.8 |

No other renderer was run. Names and defaults are from exported files, public descriptions and the author's knowledge, and are thinnest for Redshift, V-Ray, Octane and MoonRay.

## Public files that were rendered again

Each was rendered at 16 x 16 with no `--allow`, and a `.mtlx` file on a ball for each of its materials. Those that failed were then given to d44ac740. Only exit codes and messages were judged, and no pictures.

| Files | Tried | Render | Fail in both | Newly refused |
|---|---|---|---|---|
| Every USD, MaterialX, glTF and pbrt file of the sample scenes | 98 | 94 | 4 | 0 |
| Those of the Python package materialxgltf 1.39.5 | 12 | 8 | 2 | 2 |
| Of materialxusd 0.25.5 | 8 | 8 | 0 | 0 |
| Of QuiltiX 0.8.0 | 6 | 5 | 1 | 0 |

The two are `gltf_test_nondefault_pbr.mtlx.gltf` and its `.glb`, whose iridescence of 0.5 d44ac740 left out. So no refusal was false.

**Nearly all of the 1,781 files that were tried on d44ac740 were not tried again.** The sample scenes have seven folders of usd-wg/assets, parts of five of OpenUSD's tests, and arnold-usd's `test_0181`.
The rest of those three, MaterialX's own folder of materials, glTF-Asset-Generator, glTF-Blender-IO and houdini-pbrt-v4 could not be had: MaterialX's wheel and source package, conda-forge's OpenUSD and the crate `openusd` hold no scenes.
The Arnold controls in the first 16,000 characters of arnold-usd's tests 0050, 0132, 0151, 0170, 0184 and 0186 were read, and most were put on one stage, which renders.
